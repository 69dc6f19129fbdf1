# Independent passes over the fixes since dea0d410, and their leads

Each pass was by a model tester that had written none of the code, on the real programs. Some finds overlap.

| Part | Build | Minutes | Finds |
|---|---|--:|---|
| The promises, in 231 fleets with over 3,300 power cuts | 564b2223 | 66 | 7 broken promises |
| The core and reuse | 564b2223 | 60 | 3 wrong answers, 2 hangs, 4 broken promises |
| The output and the operator's tools | 564b2223 | 60 | 1 loss, 3 wrong answers, 7 broken promises |
| Sources, releases and permissions | 11ff67fa | 39 | 2 losses, 1 wrong answer, 3 holes, 3 hangs, 12 broken promises |
| Fleets, `stage` and signals | 32e9f15c | 38 | 8 hangs, 5 broken promises |
| Agents, the output and saved pieces | 1d3d892c | 30 | 3 wrong answers, 2 losses, 3 broken promises |
| The promises and long faults, in 409 fleets | a7914b06 | 61 | 8 hangs, 5 broken promises |
| Reuse, object stores, backups and upgrades | a7914b06 | 55 | 2 wrong answers, 1 hang, 6 broken promises |
| `stage`, leaving, and the main job | a7914b06 | 59 | 1 wrong answer, 4 hangs, 3 broken promises |
| The fixes to sources and reuse | Several, up to cfd3cae5 | 36 | 11 wrong answers, 1 hang, 7 broken promises |
| The fixes to the output, agents and `stage` | 6d20d010 to 97397285 | 32 | 1 loss, 3 holes, 2 hangs, 6 broken promises |
| The fixes to finding and leaving | Several, before 453eb7e5 | About 15 | 4 hangs |
| The fixes to those fixes | 70d0f483 | About 20 | 1 wrong answer, 1 hang, 2 broken promises |
| The promises, in about 300 fleets | bd063c0d | 62 | 2 hangs, 3 broken promises |
| Sources, seals and the vault | bd063c0d | 62 | 5 losses, 4 wrong answers, 1 hang, 3 broken promises |
| `stage`, leaving, backups and upgrades | bd063c0d | 60 | 1 wrong answer, 2 hangs, 10 broken promises |
| The next fixes to sources | dba8a012 to c06220bf | 31 | 1 wrong answer, 3 hangs, 3 broken promises |
| The next fixes to the output, rollbacks and `stage` | Several, up to c06220bf | 34 | 1 loss, 1 wrong answer, 5 holes, 7 broken promises |
| The next fixes to leaving and the core | Several, before e0bde968 | 35 | 1 wrong answer, 3 hangs, 4 broken promises |
| What those three left, and later fixes | 9fe48773 to 7b0e5c48 | 29 | 1 wrong answer, 4 hangs |
| The promises, in 219 fleets | e3f61e5e | 61 | 1 wrong answer, 1 hang, 4 broken promises |
| Sources, in about 3,000 random scenarios | e3f61e5e | 58 | 2 wrong answers, 2 losses, 1 hole, 3 hangs, 5 broken promises |
| Agents, `status`, `stage`, backups and upgrades | e3f61e5e | 55 | 3 wrong answers, 3 broken promises |
| The fixes to the core and to reuse | 29cbfa29, 56d9b40e | 32 | None, but its review had [a change to quorums](proven-convicts.md) undone |
| The fixes to sources | c8f53aea | About 15 | 3 broken promises |
| The fixes to the output, joining and `status` | 8da54c77 to 58a35118 | 27 | 1 wrong answer, 1 loss, 1 hole, 1 hang, 1 broken promise |
| The last fixes to the output, `stage` and `status` | 26f02182, 025e0692 | 27 | 2 wrong answers, 1 hole |
| The last fixes to sources | 1a8a3d0e, 025e0692 | 27 | 2 hangs, and a loss of speed |
| The last fixes to the core and the bill | 26f02182, 7f3ed645 | 26 | 3 wrong answers, 2 broken promises |

The last passes still found bugs, so more remain. [Known issues](../docs/known-issues.md#open-issues) lists those that are open, and links to what was tried for each.

## Trials

- **The main job, at a7914b06.** Nine members and three followers followed ten releases of about 1,100 of Go's source files, which `rsync`
  published behind nginx. Two members lied, others were killed and paused, and users added files. A reader hashed every `current` throughout.
  Both plain runs passed, and 25 of 27 variations. The other two showed old-versions-edit-reaches-current and followers-miss-same-stamp-seal.
- **1,000 processes, at 6dac4f17,** with 10% killed, 20% paused for a minute, and 12% late, restarted or wiped. Every survivor was exact,
  in one run with a roster and one with 128 seats. The worst bills were 80 chunks of a ceiling of 867, and 344 of 1,558.
- **Fuzzing, at 591d2f34.** Each of the 35 targets ran for two minutes on one core, and none failed.
- **The unchanged check of the promises, at bd063c0d,** on an overloaded machine. Two runs could not tell, and two failed, with four alarms in 69 fleets.
  One was a repeated upload to S3, one a count of reused bytes that was a chunk low, and one probably the harness. In the fourth, two spot-checked chunks were bought again.
- **The checks of earlier releases' bugs, at about 411020c8.** All 43 of one set held, and 96 of the other's 97, with only quorum-reads-many-shares showing.
  Of 17 checks of fleets, one [found a regression](bugs/open-pattern-refuses-uri.md).
- **A smaller audit, without `--every-fault`,** passed 51 fleets and 49 of 50 variants. The other showed new-roster-rebuys-seal-pages.
- **The audit from seed 91000, at e3f61e5e,** with large fleets of 100, failed in 4 fleets of 445. Two bought a seal's pages again, and one left a read on a full disk uncounted; both bugs are mended.
  In the fourth the checker was wrong: a peer had been stopped between publishing and saying `done`.
- **The audit from seed 92000, at 7f3ed645,** failed in 1 of 240 small fleets, and passed one of 800 peers. It was then stopped, since it starved the other checks.
- **The check of the promises, at 7f3ed645,** on an overloaded machine. No copy was wrong. None of 65 fixed fleets broke a promise, but two cases never came up.
  Two of 128 fleets of all kinds did: one missed its deadline on a choked disk, and in one an agent said that its disk was away, for no known cause. No member played the lab's attacks.
  That second run used a corrected checker, which takes an S3 object with a new time of writing and no manifest for a new version, as [mete does](time-of-writing.md).
- **The checks of earlier releases' bugs, at 190e7808.** All 43 of one set held, all 17 checks of fleets, and 96 of 97, with only quorum-reads-many-shares showing.

## Leads from the last nine passes

- In the audit's fleet 92152, `done` counted 81 reads where the vault had served 82. Two other fleets had a `cost` that was slightly low. A read that is called off may be refunded wrongly.
- After a seal that was made with `--from`, a release of the same sizes inherits the old count of reads, and once stalled for 90 s.
- One peer with two flipped bits and a tight `--max-reads` waited beside a finished fleet. Eight reruns passed.
- With no roster, a sealed release of a few pieces waits for about 40 s before it finishes.
- A 403 with `Retry-After`, or a gzipped manifest that is cut short, has a `get` wait until `--timeout`. A file on Caddy that is dated before 1970 is refused.
- With three staged hosts under `--faults crash`, one that lacked the marker held up the others for 15 minutes.
- Apache's `CheckSpelling` answers 300 for some deleted names, which stops a sync.

## Leads that remain from the seven passes before those

- Five of 63 fleets raised alarms that were not traced.
- Seats whose credit an earlier job had spent gained only every 20 to 30 s, and were not seen to finish.
- `internal/fleettest` failed once with a sealed peer stuck at 69%. The test's name was lost, and it has not recurred.

## Leads from the later passes

- Four fleets with changing flags bought saved chunks again. Not all of the 54 fleets that raised an alarm were traced.
- An agent once exited with no message, just after a CRC mismatch.
- With no room for two copies, a finished `get` still leaves early if a late seal gives a file another mtime (4 runs of 4), or the disk has no hard links.
- An outage of the vault for over ten minutes after a late seal stranded a node in 8 runs of 16.
- With liars declared, `stage --files-from-checksums` failed once in four runs during an upload that went file by file.
- Under `stage`, a lasting 404 for a manifest ends at `--timeout` with only "it was still at work".
- A bare mount point's mode closed the copy's top folder under `--seal`, once.
- `TestFleets/crashes` once missed its deadline on an overloaded machine, with a peer at 100%. The last of the others took 80 s, where 11 is usual.

## Leads from the first six passes

[The tables of leads](leads-of-dea0d410/) give the outcomes of most of these.

Seen once or twice:

- The check of third-host-rebuys-saved showed once more on a busy machine, with 49 chunks bought again.
- A `chmod` below the top folder is lost if the version is removed and a standby takes over.
- After a rollback to an older, open version, the next release is open too.
- Under `--seal`, which lists nothing, a folder that was closed after sealing arrives open.
- An empty disk that is mounted in place of the right one empties that folder of the copy.
- Among 72 peers with no hash, a paused one had ended without `done`. Its log was lost.
- Launching all staged peers again doubled the bill, with liars declared and a checksum.
- Chunks are bought again when `--seal` is left out with no hash, when `--beta` rises without changing f, and on going
  back past four unfinished releases.
- An agent's `cost` was one or two chunks low, and the direct rule read 1,777 chunks of an allowed 1,770 on a full disk.
- A follower spent two minutes in `syncfs` with no `waiting` event. A quiet release sometimes takes 60 s to pass `--wait`.
- `mete vault` ignores `SIGTERM` while its log pipe is full, and answers 500 in a folder that it may enter but not list.

From reading the code:

- A table is matched by the exact spelling of its URL, so another spelling drops its checksums.
- `stage` can unset the hosts' Azure connection string, and does not send an AWS profile's role.
- `scancel --full --signal=TERM` ends the launchers, and so the holds, under a command that traps it.
- A move to another S3 endpoint should read the whole copy again.
- Liars alone may make a fleet that is late as a whole read at the price of `--risk 0`.
- On a shared disk, a pause of over a minute just before the rename can still publish another machine's stage.
- A stray file on a hidden repair stage is deleted with its job. Under `--delete-foreign`, a user's folder with most of
  the dataset's names and sizes passes for a restored copy.

Not tested: Google, the Hub, MinIO, sshfs, access lists, peers that are not root, real caches, and upgrades of several
peers in mid-sync.
