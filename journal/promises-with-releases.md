# The promises, checked with releases, holds and `--fresh`

A model tester who wrote none of the code extended the outside check of the promises, and ran it and the other outside checks as changes landed.
[outside-checks.patch](outside-checks.patch) has the extension and every port. Apply it with `patch -p1` in a copy of the folder that holds those checks.

## The extension

**Problem.** The check knew nothing of repositories, holds or `--fresh`. The audit's [seasons](seasons.md) play releases, but have no power cuts, full disks, `saved` events or bounds on reads.

| Option | Verdict |
|---|---|
| Add those to the seasons | It would write the check's forty rules a second time |
| Draw the new features in the check's existing fleets | It would change the workload of every old seed |
| A third mode, `--only managed`, that extends the existing fleets and their judge | Chosen. All the old rules then apply to a release from a repository, and the two old modes draw what they drew before |

The vault names each read of a repository's object by the file that has those bytes, which it takes from the release's index. The list of promises gains P140 to P150.
Five of those have a rule of their own, and the self-test catches all 116 planted violations, of which 17 are new.

## Second readings

| Change | Verdict |
|---|---|
| `TestHelpShowsTheCommonFlagsAndHelpAllHidesNone` for `TestHelpShowsTenCommonFlagsFirstAndHidesNone` | Accepted. It counts both lists exactly, and runs the real flags. The cap of ten common flags became sixteen on purpose |
| `regionalCredit` in the simulator's bound | Accepted. It is 0 without `--regional-copy`, and states the core's formula again from the job and the members' places alone |
| The removal of the planted bug "a lone member feeds its zone alone" | **Refused.** The scheduler does not make up for that bug. With 6 members, 2 regions, 3 zones and 90 followers it takes 1.64 to 1.80 floors, against 1.28 to 1.29 (seeds 1 to 3). The test's own shape hid it, at 1.27 to 1.34 against a limit of 1.5 |
| 2f3d3819 and 73d03d89 | Accepted. Bytes from the vault count as gain only while they flow, so a stalled version is still given up. Neither commit adds a test |
| 05865751 | Accepted. Its one changed row is stricter, and it adds another. The rule for a starved machine has no test of its own |
| `stopAt` in the tests of `publish` | Accepted. The assertions are the same, and the test's premise that two uploads are complete is now true |
| The audit's meter of a path | Written by the tester, and accepted by a second model. mete reads a path 1 MiB at a time, and the meter counted a chunk that straddles two calls twice |
| P111 to P118 of the design's promises, and the tests of the rewritten manual | Accepted. The README's nightly test is stricter, and each deleted test has an heir that does more |
| The new premises of `TestASealedVersionReusesTheUnchangedFileOfAnUnfinishedPack` and `TestSyncResumesOnceThereIsSpace` | Accepted. Their assertions are the same |
| The test of uneven seed 7301208, with ten times the drawn limit | Accepted only as an added test of an endless hang. That seed still misses its drawn limit |

## What was found in mete

| Fault | Found by | Outcome |
|---|---|---|
| **A wrong copy.** A vault kept a file's ETag across two sealed releases, and the second sync was cut short. A `get` with no usable seal then published a blend of the two. a45b5564 does so too | Seed 555267011 | Mended in 0af08ce3 |
| **A hang.** A late follower linked only to two lying members, and never called the finished followers that its `--join` named | Variant 731168 of the audit, in 4 runs of 4 | Mended in df067ed2, and passed twice |
| Rot that the last pass found in one small file cost its whole pack | Seeds 555267069 and 556455056 | Mended in b440950a |
| **Saved pieces were bought again.** A release added a duplicate of a file that had one rotten piece. The job called the duplicate's sound pieces saved, and was killed. The next job kept none of them | Seed 560630092 | Mended in 240487d8, with `TestTheSavedPiecesOfADuplicateOfADamagedFileAreNotBoughtAgain` |
| A slow request was repeated, though its answer had arrived | Variant 731193, once, under a load of 700 | The rule for repeats has changed since, and the seed passed on df067ed2 |
| The design said that any damage voids all checks, but a repair's `done` rests on older ones | Seed 556455082 | The page was wrong, and a45b5564 documents what mete does |
| **Wrong modification times.** A tree on S3 went back to its first version. Seven agents of eight switched to the right bytes with other times than the source's | Seed 560460069 | [Mended](bugs/twin-link-keeps-old-time.md) |
| A `get` with `--timeout 1.15s` said after 5.3 s that it was stuck, and ended after 9.9 s | Seed 560460041 | Not traced. The machine's disk was saturated |
| A peer read one chunk alone, and four seconds later read its whole piece, as it convicted a liar | Seed 561423037 | The file had been renamed, and the peer had the piece's other chunk from an earlier job as [unproved](bugs/third-host-rebuys-saved.md). `EndUnproved` then forgot all of the piece: the new read, the peer's earlier reads and its spot checks. It now forgets only the unproved chunks. `TestAPieceThatBeganUnprovedCostsEachChunkOnce` bought 20 chunks before, and buys 5 |
| One `get` stopped as if it had had a signal, though the check sent none | Seed 556455011 | Not traced. The code has no other path to that message, and other programs shared the machine |
| **The sound files of a pack were bought again.** A peer read a pack with one flipped bit before the seal's page for it had come, and called it saved. The page refuted it, and the peer read all five files again | Seed 567474055 | Mended in bcaefafb |
| Each unfinished release made every later start slower, by 1.5 s of processor time with 160,000 files. Those jobs had saved nothing, and each start decoded all their lists | unfinished-releases-fill-memory, which ran out of time | Mended in 6a752475. A start now takes 10 s of processor time however many came before, and the peak stays at 185 MiB |
| A peer had two unsaved chunks of a small file. It was run for a second with a wrong `--checksums`, which that file failed. The right command then bought both chunks again | Variant 842142 of the audit | Mended in a1f57bee |
| **Saved chunks were bought again.** A new roster made the pieces smaller. Two duplicate files each had a part of one new piece, so the import held that piece as provisional and kept neither part | Seed 571931037 | Mended in e43d518c |
| With chunks of 5 MB that are read twice, a peer sometimes passes 256 MiB. The runtime's limit is soft, and a burst of large buffers can outrun the collector | large-chunks-pass-memory-again, in 1 run of 6 | 05b5c37b leaves room for such a burst. The runs are below |
| `reused_bytes` lacked one unchanged file of 495 bytes, in a pack whose other file had changed. The peer had been killed 25 ms after its start, and had lost power | Seed 571931057 | **Open.** The pack came as a delta, so nothing was read or moved again. The guess is that the resumed import passed over a pack that was stored but not synced. If so, a peer that had to read that pack would buy the file again |
| **A hang.** An agent ran out of descriptors just as `--prepare` passed. It took the error for a changed file, rejected a sound version, and stayed on the old one | Seed 573100019 | Mended in 61a0bb83 |
| With 24 live nodes for 36 member slots, which is the fewest allowed, the last 280 kB of a sync took three minutes. The nodes were finishing as the check gave up | Seed 572900085 | **Open,** and not traced. The recorder stalled for under 2 s in all, and the nodes said that they were asking each member in turn |

## Where the checks were wrong

A second model read the first three corrections, which are to the old modes, and the four that begin with seed 566489095. Another read the audit's mend in 6b9d0b4a and accepted it: a killed process's late answers still count on its own disk, and its test holds both cases. The correction for seed 573300059 and the added pin for P32 have had no second reading.

| Seed or check | Error | Correction |
|---|---|---|
| 554491086 | A hook could not start for want of descriptors, and so rightly ran again after a rollback | The judge allows that only in a starved process whose hook failed on other data |
| 556455001 | An `--exclude` that matches a folder now leaves it out, on purpose | The check's selections follow that rule |
| 558332076 | A run was killed between its switch and its event, so the recorder could not name the hook's version | The recorder hashes the hook's path |
| 556455002, in the new mode | A check was 4.4 s old at `done` under `--fresh 4s`, since putting the copy in place took a second | The age is taken when the last piece has come |
| 556455082, in the new mode | The judge held a repair's `done` against rot in other files | It does so again from the next job on |
| advised-gunzip-hook-fails and alerts-miss-stale-node | They quote pages that were rewritten | They quote the new places |
| datasets-share-room-and-jam | It could not tell if a twin had taken some of the free room first | A twin's room counts as free |
| `bench/holds.sh` | bash forgot the status of a job whose process ID had been used again | Each job leaves a file when it succeeds |
| 566489095 | mete hung up on two answers that it no longer needed. The vault had put all their bytes in the socket, so the judge held them against the `cost` line, although P96 excuses cut answers | An answer is excused if its connection is reset within a second, and before another request. That also excuses a whole answer whose connection mete then gives up. Resets followed about 1% of the chunks |
| 569684056 and 569684065, in the new mode | A new release differed from the last only outside the selection, and the judge called the switch needless. The manual says that each named release is a version | A switch between two published names is allowed |
| unfinished-releases-fill-memory | An agent that has been overtaken now gives each sync twice `--patience` to gain, so fourteen stalled releases no longer fit in 240 s | The check waits 700 s for its verdict. Its releases, its files and its bound are the same |
| Short runs | A rare night often never came up, so the run could not pass | After half its time the check adds a fleet that is pinned to what is missing. No seed's workload changes |
| 573300059 | Under the direct rule and a seal, the judge wanted every chunk of the first night's version read. That version had replaced another in mid-sync, and the peer had read all 300 places in one or the other | Under a seal, the peer's reads of the versions that it worked on are added up |
| Seed 843059 of the audit | Three chunks were served to a killed process after its disk had been wiped, and were counted against the next process | A dead process's answers count only on its own disk |

## Every run of the check of the promises

The runs up to df067ed2 had two to four cores, and the later ones shared six to eight with other checks. The machine's load was between 100 and 800.

| Commit | Mode | From seed | Fleets | Exit | Why |
|---|---|---|--:|--:|---|
| 05865751 | Fixed | 554491000 | 51 | 1 | The judge's error about a hook |
| 05865751 | All | 555267000 | 99 | 1 | The blend, and the pack |
| 8dc3de2a | Managed | 556455000 | 23 | 1 | The pack, the stop with no signal, and three errors of the check |
| 4d1597c3 | Fixed | 557541000 | 45 | **0** | |
| 1c6bb72c | All | 558332000 | 73 | 1 | The recorder's error about a hook. P38 never came up |
| c15426cc | Managed | 559799000 | 17 | 2 | One fleet was still gaining on a starved disk |
| 54746e6c | Fixed | 560630000 | 26 | 1 | The duplicate. No night had a wrong checksum |
| 54746e6c | All | 560460000 | 71 | 1 | The wrong times, and the late exit. No night had a wrong checksum |
| df067ed2 | Fixed, for ten minutes | 561423000 | 18 | 1 | The chunk that was read twice |
| 3e0a9b42 | All | 566489000 | 92 | 1 | The judge's error about `cost`. No night had a wrong checksum |
| 3e0a9b42 | Managed | 567474000 | 27 | 1 | The pack that a late page refuted |
| 3e0a9b42 | Fixed | 568061000 | 48 | **0** | |
| 0bc6d9d0 | Managed | 569684000 | 23 | 1 | The judge's error about named releases. The two records pass the corrected judge |
| 353db7f6 | All, for nine minutes | 571931000 | 33 | 1 | The duplicates under a new roster, and the 495 bytes. P32 never came up |
| e43d518c | All | 572900000 | 56 | 2 | The fleet with 24 nodes for 36 slots was still gaining. No fleet was starved of processor time |
| e43d518c | Managed | 573100000 | 28 | 1 | The hang after `--prepare` |
| e43d518c | Fixed | 573300000 | 53 | 1 | The judge's error about the direct rule. That record passes the corrected judge |
| 61a0bb83 | All | 574500000 | 37 | **0** | |
| 61a0bb83 | Managed | 574700000 | 20 | 2 | No promise broke, but rot before a release under `--fresh` never came up |
| 61a0bb83 | Fixed | 574900000 | 20 | **0** | |

A seed draws the same fleet again, but not the same timing, so a replay that passes proves little. Seeds 550887084, 555267011, 560460069, 560630092 and 561423037 passed singly on 3e0a9b42,
the last of them before its mend. Seeds 560630092, 561423037 and 567474055 passed on b77659a6. So did 550887084 with the direct rule pinned, since that seed draws the crash rule.
Seeds 571931037 and 573100019, and variant 842142 of the audit, passed on 61a0bb83.

## The other checks

| Check | On 05865751 | Later |
|---|---|---|
| Classes E1 and E2, their controls, and pruning under `--keep 1` | All hold | All hold on 54746e6c, two of them once ported |
| Parts A to D | 161 hold, three of them when run again with their tools or less load | 160 hold on 54746e6c, one of them once ported |
| unfinished-releases-fill-memory, of those parts | Ran out of time | Ran out of time after 10 releases, at 182 MiB of the 256 allowed |
| large-chunks-pass-memory-again, of those parts | 242 and 232 MiB | **291,** 232 and 252 MiB on 54746e6c, where the bound is 256 |
| The faults of 991d55c; fleets that change; releases | 43; 17; 16, which is all | The same on 54746e6c. On df067ed2 user-slow-disk-blames-vault **showed once** at the lowest priority, and held when run again |
| The 97 bugs of 0790001 | 96 hold, and quorum-reads-many-shares shows | The same on 54746e6c |
| `cmd/audit/all.sh 731000`, with `AT_ONCE=90 PEERS=150` | **Failed.** 285 fleets and 197 of 200 variants passed | The three seeds passed singly after their mends. The whole was not run again |
| `bench/holds.sh` | | Passed on 4d1597c3, with 66 jobs and 155 kills. An earlier run ended in the rig's error above |
| The suite of stores, on a folder, MinIO, versitygw, Azurite and the Google stand-in | Passed | `checks/stores` passed on each of them on 4d1597c3 |
| `checks/meddling`, of 15 nights a seed | | 60 of 60 seeds on 7d53ecfd, and 39 of 40 on 1c6bb72c. The other waited for a hook that had fallen behind, and the check no longer does |

The patch adds the last two. `meddling` writes to, maps, swaps and rots an agent's versions and twin between nights, with rollbacks, holds, hooks and a full disk.
It fails when rot is planted under `--fresh 24h`, as it should. The page in Chromium, the alerts, `stage --release`, the end of an age in `--keep`, `--upload-limit`,
the figures of `--dry-run` and the README's steps on six nodes were each tried once, and worked.

These are the later runs. Those on 61a0bb83 shared twelve cores with three runs of the check of the promises, and at first with the audit.

| Check | Earlier | On 61a0bb83 |
|---|---|---|
| Part E, and pruning under `--keep 1` | All 34 hold on 3e0a9b42 | 33 hold, and datasets-share-room-and-jam could not tell under a load of 790. Classes E1 to E3 and the pruning all held when run again |
| The controls of E1 to E3 and of the pruning | All 29 hold on 3e0a9b42 | All 29 hold |
| Parts A to D | 161 hold on 3e0a9b42, and unfinished-releases-fill-memory could not tell. On b9674c8f it ran out of time again, and held once ported | Not run |
| large-chunks-pass-memory-again | 241 MiB on 3e0a9b42; 239, 241, 241, 234 and **266** on 353db7f6 | 214, 222, 227, 233, 219 and 232 MiB |
| The faults of 991d55c | All 43 hold on 3e0a9b42 | All 43 hold |
| Fleets that change | All 17 hold on 3e0a9b42 | All 17 hold |
| Releases | All 16 hold on 3e0a9b42 | 13 hold, and three ran out of time under a load of 790. All 16 held when run again |
| The 97 bugs of 0790001 | 96 hold on 3e0a9b42, and quorum-reads-many-shares shows | Not run |
| `bench/holds.sh` | Passed on 0bc6d9d0, with 66 jobs and 81 kills | Not run |
| `cmd/audit/all.sh 842000`, with `AT_ONCE=220 PEERS=250` | **Failed** on 7470bbed, in 53 minutes. 285 fleets and 199 of 200 variants passed, and variant 842142 did not | |
| `cmd/audit/all.sh 843000`, with `AT_ONCE=450 PEERS=200` | **Stopped** on e43d518c after 265 of its 485 fleets, for lack of time. Seed 843059 had failed by the audit's own error | Not run, so **the whole audit has not passed on this code** |

## `publish` beside rclone

These are seconds for d1b396e6 on 32 quiet cores, in three runs of `bench/publish.sh`, with rclone 1.60 and 16 transfers. A time limit cut off each run's last check of the digest for the million files.

| Files | First `publish` | `rclone copy` | Later `publish` | `rclone sync` |
|---|--:|--:|--:|--:|
| A million of 2 kB, from ext4 to tmpfs | 10.3–15.3 | 60.6–72.4 | **6.7–8.4** | 8.9–10.5 |
| 200 of 4 MB, on one disk | **0.73–0.86** | 0.51–0.61 | 0.14–0.16 | 0.09–0.15 |

The later `publish` was 1.2 to 1.5 times as fast as rclone, where the goal is 2. It kept fewer than three cores busy. The first `publish` of large files is slower than rclone, which syncs nothing to the disk.
