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

## Leads that have not been followed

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
