# The promises, checked from outside

**2027-01-06.** An outside check plays fleets of 3 to 24 real processes under faults and load, records all that happens, and holds each record against 36
of [the promises](../docs/design/promises.md). It is no part of this repository, and was run by testers who wrote none of the code. Each run took twelve
minutes, on new seeds and a busy machine. Its self-test caught all 50 planted violations.

| Commit | First seed | Fleets | Nights | Processes | `done`s | Power cuts | Chunks served | Fleets that broke a promise | Untold |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0790001 | 510000 | 84 | 317 | 3,842 | 2,857 | 108 | 297,135 | 44 | 0 |
| 0790001 | 610000 | 80 | 300 | 3,452 | 2,673 | 120 | 292,975 | 37 | 1 |
| 142d0af | 220415000 | 73 | 299 | 3,519 | 2,622 | 112 | 340,425 | 0 | 0 |
| a34e16a | 222645000 | 77 | 311 | 3,041 | 2,400 | 117 | 317,007 | 1 | 0 |
| c095bd6 | 226274000 | 73 | 293 | 3,220 | 2,320 | 115 | 315,436 | 0 | 0 |
| 272d0e2 | 227848000 | 74 | 310 | 3,468 | 2,669 | 119 | 327,895 | 2 | 0 |
| f8cbd86, 8 minutes | 228593000 | 48 | 200 | 2,276 | 1,810 | 83 | 144,062 | 0 | 0 |
| de096ca | 231361000 | 92 | 371 | 4,349 | 3,426 | 88 | 368,437 | 0 | 0 |
| e9fd80d | 238469000 | 90 | 344 | 4,262 | 3,183 | 120 | 393,846 | 2 | 0 |
| 1606765 | 242792000 | 111 | 437 | 4,953 | 3,644 | 167 | 568,365 | 2 | 0 |
| 0e5050d | 243998000 | 119 | 464 | 5,128 | 4,103 | 193 | 477,429 | 1 | 0 |
| c41cdf9 | 249080000 | 114 | 439 | 4,613 | 3,656 | 176 | 444,761 | 0 | 0 |
| 3e77f07 | 253997000 | 134 | 533 | 5,274 | 4,112 | 192 | 498,919 | 0 | 0 |
| 6293f17 | 287328000 | 71 | 271 | 2,662 | 2,045 | 105 | 322,531 | 1 | 0 |
| 6e1bfd7 | 291982000 | 65 | 256 | 3,259 | 2,456 | 80 | 383,290 | 2 | 0 |
| 2b0eb1c | 293050000 | 77 | 318 | 3,829 | 2,844 | 122 | 445,507 | 1 | 0 |
| 62d3a91 | 294304000 | 69 | 287 | 3,348 | 2,541 | 114 | 272,795 | 1 | 0 |

The alarm at a34e16a came of how the check was launched: a paused agent got SIGHUP when the tester's shell ended. A developer's run of five minutes at
1fd57f3 broke P13 in one fleet of 24, which was [second-done-lacks-saved](bugs/second-done-lacks-saved.md).

**The run at 272d0e2 failed,** on P7 in seed 227848039 and P14 in 227848037. Its tester traced both to the check, which had just cut a finished file short; the peer
then read a chunk that was destroyed. In the first, the check noted the damage 6 ms after that request, and the record is clean with that line moved. In the second, the judge
kept a read from before the damage; that is from reading its code. Another tester has since reproduced both, and written a copy that notes the damage first,
and forgets the fresh reads of a damaged file. A second reader found it right, and as strict on P7, but a little looser than it need be on P14. The runs in the table are all of the check as it was.

**The run at e9fd80d failed,** with no wrong copy and no loss. P19 broke in seed 238469041: a peer that had used all of its `--max-reads` failed each rerun. That is mete's doing, and the known issue
[rerun-at-ceiling-fails](bugs/rerun-passes-max-reads.md). P12 in seed 238469040 was the check's late note of damage again; the record is clean with that line moved.

**The runs at 1606765 and 0e5050d failed,** again with no wrong copy and no loss. At the first, P19 broke as before (242792091), and P28 in seed 242792051, which was [verify-trips-on-moved-record](bugs/verify-trips-on-moved-record.md).
At the second, P14 in seed 243998099 was the judge's kept read; the corrected judge passes that record. The self-test at 1606765 missed one of its 50 plants, that of P26. Its record is gone, but in eight new ones
the judge named that plant P6 whenever it fell on a restarted peer. The outside checks of mended bugs went as at e9fd80d. A stranger then ran the demo, the three hosts, three nights of agents behind nginx and seven Slurm jobs, and each worked as written.

**The runs at 6293f17 and 6e1bfd7 failed,** with no wrong copy and no loss, and their testers traced each alarm to the check. P22 in seed 287328008 was one chunk: the vault noted a request of an abandoned job 0.2 s after the next had started.
The record is clean with that line moved. P14 in 291982019 was the judge's kept read, and P7 in 291982023 its late note of damage. At 6e1bfd7 a stranger ran the demo, the three hosts, three nights behind nginx and two Slurm jobs, and each worked as written.

**The run at 2b0eb1c failed by mete's doing.** P7 in seed 293050029 was [full-disk-prunes-unswitched](bugs/full-disk-prunes-unswitched.md), since mended. P14 in the same fleet was the judge's kept read.

**The last run, at 62d3a91, failed too,** on P14 in seed 294304059, with no wrong copy and no loss. That was the judge's kept read once more, and the corrected judge passes the record. Seed 293050029 raised nothing there.

The check's proxy never reports a refused port, so it does not try the rules for leaving that rest on refusals.

**A clean run does not clear a build.** 142d0af passed, and testers then found dozens of [bugs](bugs/README.md) in it. So it went with de096ca. The check aims no liars, uses no real web
server, and mixes no `--linger` into a fleet.

## Since leaving by partners

**2027-01-08.** Three runs on new seeds, eight fleets at a time, on seven shared cores of a swamped machine. The fourth had twelve at a time, on sixteen cores.

| Commit | First seed | Fleets | Nights | Processes | `done`s | Power cuts | Chunks served | Fleets that broke a promise | Untold |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 622cc95 | 400476000 | 93 | 357 | 3,888 | 2,894 | 134 | 300,628 | 0 | 0 |
| d331e4f | 401275000 | 80 | 311 | 3,429 | 2,545 | 138 | 244,481 | 1 | 1 |
| c24108b with the change of 5d127fe; corrected check, 10 minutes | 401821000 | 79 | 305 | 2,868 | 2,047 | 131 | 259,714 | 0 | 0 |
| 34135c1 | 403027000 | 177 | 693 | 7,793 | 5,838 | 266 | 860,074 | 0 | 0 |

**The run at d331e4f failed,** on P19 in seed 401275038, whose record has no end. The fault is the check's. It killed an agent 10 ms after a switch, reaped it, and closed its standard output.
The hook's line on standard error then made it read that closed pipe, and the exception kept it from noting the exit. The corrected copy drains both pipes first, and judges as before:

```diff
         for pipe in (run.process.stdout, run.process.stderr):
             self.hear(p, run, pipe)
+        for pipe in (run.process.stdout, run.process.stderr):
             self.loop.remove_reader(pipe)
             pipe.close()
```

622cc95 passed although it [left a rebooting peer behind](partners.md#a-reboot-while-the-fleet-waits), since that takes a refused port. The tester wrote that mend, so the third run is not independent of it.

**The run at 34135c1 passed,** with status 0, so every fault and promise came up. Its tester wrote none of the code, and ran the uncorrected check once. That tester also read the correction above: it changes only when the pipes are closed, and nothing that is judged.

The same tester read the three [corrected checks of bugs](outside-checks-corrected.md), and found them as strict. That of btrfs-rot-never-repaired still fails on 0790001, in three cases of four.

## The 97 bugs' own checks

At c095bd6, at 272d0e2 and at e9fd80d, 95 held, and [quorum-reads-many-shares](bugs/quorum-reads-many-shares.md) showed, as it must. That of closed-links-fill-memory could not tell: it wants
10,000 calls in three minutes, and [the pace of handshakes](bugs/callers-use-up-processor.md) now admits about 9,180. It was replaced by one that waits twelve minutes, with the
same calls and limits, which a second reader approved. That fails on 0790001, at 301 MiB, and holds now, at 38. The check of late-seal-resets-ceiling holds, but no longer reaches
the carrying of the count; `TestTheJobOfALateSealGoesOnWithTheCount` does.

On a swamped machine at 9d17dc6, two more could not tell, and held when run alone. That of liar-jams-rate-limits said that the machine was too busy. That of moved-copy-is-set-aside
said that its first night had failed, and kept no log; 186 more such nights passed, and the cause was not found.

At c41cdf9, at a load of up to 620, the self-test caught all 50, and the outside checks of edge cases held. Of the 97, 94 held, quorum-reads-many-shares showed, and closed-links-fill-memory could not tell; its replacement was not run there.
Nor could disk-damage-is-published, whose script opened a log before its shell had made it, and so planted no damage. Run once more, alone, it held.

At 3e77f07, 95 held, quorum-reads-many-shares showed, and closed-links-fill-memory could not tell; its replacement held, at 45 MiB. The self-test and the outside checks of edge cases held.
The check of wiped-peer-crawls passed on its simulated nights alone, there and at 1606765: its real fleet did not draw the night that it needs, which the check allows.
So it went at 6293f17, 6e1bfd7, 2b0eb1c and 62d3a91, where the replacement held at 47 to 54 MiB.

## 800 peers, to the last exit

At ce5b46a, 800 real peers with no `--linger` and no fault fetched 8 MB, once each under the crash, seal and checksum rules. Every copy was exact, and every
process exited with 0. The last was done after 10 to 14 s, and left after 40 to 42.
At e9fd80d it went the same, and the last left after 33 to 37 s. So it did at 0b7dbf6, after 33 to 38 s, and at 2b0eb1c, after 34 to 39.

## The simulator, and 300 nights

At e9fd80d, **one of 20,000 new nights failed** (from seed 8100000): in 8104796 every copy is exact, but [three peers never exit](bugs/witnesses-keep-silent.md) (since mended). 2,000 with no fast path
(8200000) and 2,000 with a hostile one (8300000) passed.

Three real agents took 300 releases of a small tree from nginx, and every copy was exact. From night 10 to night 300, after a minute's rest, the heap went from 1.8 or 1.9 MB to 2.2, and resident
memory from 26 to 28 MB to 31 to 33. Goroutines and descriptors did not grow. We did not trace the rise.

## After the new data path, followers and seats

At 3a237a7b, a tester who had written none of it ran the check for 12 minutes, with the one-line fix above, from seed 415310000. It exited with 0: 122 fleets, 471 nights and 180 power cuts.
Its plain folders were on tmpfs. It draws no followers or seats, and its data is too small for direct I/O.

## After teams, passes and hashed parts

A tester who had written none of it made four runs, the last three with the one-line fix above.

| Commit | Minutes | First seed | Fleets | Exit status |
|---|--:|--:|--:|---|
| 5515b0b1 | 12 | 427201000 | 102 | 1. The check's own crash, and P26: `reused_bytes` left out a pack's unchanged files under a new seal. Mended |
| 447d8a19 | 8 | 428566000 | 76 | 0 |
| 26350d53 | 12 | 429165000 | 101 | 1. P1 and P21: [a damaged standby was shown](bugs/damaged-standby-is-shown.md). Mended |
| 91182efc | 12 | 430197000 | 99 | 0 |

The tester also found that ETags such as `"release20270108"` passed for hashes, which is mended. These two are not:

- A broken server sends a whole answer twice, 3 ms apart, and its files have equal sizes, equal mtimes and no hash. The second answer is taken for the next file's.
  Two runs of four exited with 0, and had 16 and 22 wrong files of 8,000. 3ef53098 had 0, 5 and 7, so the path for bursts of requests probably widens it.
- A peer that is given wrong sizes for an upload's parts picks another job, and waits.

## The closing checks

**2027-01-08.** The tester wrote none of the product. No run showed a wrong copy, a loss or a saved chunk read again. But at 6eca4d08 both the promise check and the audit failed. **[After the mends](#after-the-last-mends) the promise check passed, and the audit failed in one new fleet.**

### The promise check

Each run took twelve minutes, with the one-line fix above. The first five had four busy cores. The last two had sixteen, shared with the other checks below.

| Commit | First seed | Fleets | Nights | Processes | `done`s | Power cuts | Exit status |
|---|--:|--:|--:|--:|--:|--:|---|
| 51a01f6f | 432807000 | 33 | 126 | 1,383 | 1,031 | 44 | 2. Nothing broke, but one kind of night never came up |
| 89bb479e | 433564000 | 33 | 139 | 1,526 | 1,119 | 61 | 0 |
| 859432f1 | 434310000 | 40 | 160 | 1,853 | 1,418 | 53 | 0 |
| ba6281cc | 436601000 | 25 | 93 | 861 | 546 | 51 | 2. As the first, and P32 was not tried |
| 55fef7d0 | 437324000 | 40 | 152 | 1,767 | 1,277 | 53 | 2. As the first, and the machine's full disk cut one record short |
| ad42f7ba | 438722000 | 128 | 509 | 5,443 | 4,206 | 153 | 0 |
| 6eca4d08 | 439600000 | 146 | 580 | 6,677 | 5,634 | 196 | **1,** in three fleets |

Two of the three were mete's fault, and one was the judge's:

| Seed | Promise | What the record shows | What became of it |
|---|---|---|---|
| 439600019 | P19 | An agent had used all of its `--max-reads` when a late seal came, and reported a failure | Mended in 5cb03b13: an agent that cannot pay for a seal's table now waits. The same seed then reached that path, and held |
| 439600075 | P22 | An agent began the same job again after half a second, having warned that its disk had no room. `done` gave 10 reads, and the judge counted 12. Two chunks that the first attempt had asked for were served after the second began | Mended in df5a6fb0: a full disk had lost the count of reads between two tries. Without `--max-reads`, a process that is killed or exits on a full disk still loses its unsaved count, so P22 no longer says "never" |
| 439600077 | P33 | Every live agent reported the wrong checksum. But a try took 60 to 70 s, and they tried again out of step, so the check never found all of them failed at once | The judge forgot a report when an agent tried again, and [was corrected](outside-checks-corrected.md#the-promise-checks-judge-of-p33). So was the manual, which had said that agents always retry together |

### The audit

| Commit | Run | Result |
|---|---|---|
| 3029adc1 | `AT_ONCE=170 PEERS=100 cmd/audit/all.sh 71000`: 445 fleets in 53 minutes, on four cores | **One failed.** In variant 71089 a peer used 270 MiB. After b4304475 that seed peaked at 197 |
| aff88238 | Seed 5005: 800 peers under the checksum rule, of which 300 lie | Passed, at 10.5 shares |
| ad42f7ba | 60 nights, 10 weeks and 100 variants from 72000 | **One failed.** In 72056 two peers paid twice for a chunk of a cut answer, which the guard against repeated answers had held back. After 6d1a0051 that seed passed |
| 6eca4d08 | The same, from 73000 | **One failed:** variant 73074, below |

In 73074, rot deleted every file by which an agent knows its unfinished state folder, and left only `data` and `jottings`. The agent then refused that folder as not its own, and said to move it away.
Two other peers were dead, which was all that `--beta` allowed, so the rest waited. 991d55c has the same refusal. Since 259ff793 an agent [goes on in a new folder](bugs/lost-records-block-folder.md).
`get` still refuses such a folder, and says so. The seed passes with and without the mend, so it proves nothing. The evidence is a test that failed first.

That test replaced one that asked for the folder to be used again, and a second reader accepted the change. The old test could not pass together with `output-planted.txtar`, which protects a user's folder of the same shape.
The new one fails if either half of the mend is taken out, and also demands that the folder is left alone. It covers agents only.

A second reader also looked at the audit's [narrowed draw of parts](audit-variants.md#uploads-with-hashed-parts). It hid no fault for seed 70171. But 70297 is a real limit, which [the design notes](hashed-parts.md#the-rules-in-detail) now state.

### The other outside checks

They went alike at ad42f7ba and 6eca4d08. All 11 edge cases held, as did the 43 faults that had been found from outside, and the 17 checks of the new commands.
Of the 97 bugs' checks, [as corrected](outside-checks-corrected.md), 95 held and quorum-reads-many-shares showed. liar-jams-rate-limits could not tell, in any of four runs. Its upload half holds.
In its download half all peers finish, but it wants 50 calls a second from one liar, and a member may now make one. It was not replaced.

All 35 fuzzers ran for 40 s each at 80bc9c8f, and 1,600 new simulated nights at ba6281cc. They found nothing.

### Other faults found in the last changes

| Fault | Mended by |
|---|---|
| On a sound server, identical files cost up to 12% more reads. That passed the ceiling of `mete plan`, and stalled a peer whose `--max-reads` was that ceiling | 682b4fa3 |
| That peer then blamed its disk | The same |
| A detached child of a staged command outlived a killed `stage`, in five tries of six | f6195458 |

The audit's [hashed parts](audit-variants.md#uploads-with-hashed-parts) found two more.

## After the last mends

**2027-01-08.** Another tester, who also wrote none of the product, ran each check once at df5a6fb0. They shared 32 cores with other work, at a load of about 300.

| Check | Result |
|---|---|
| The promise check, twelve minutes from seed 440818000, with the one-line fix and the corrected judge | Passed, with status 0: 129 fleets, 524 nights, 5,517 processes, 4,678 `done`s and 173 power cuts |
| The audit: 60 nights, 10 weeks and 100 variants from 74000 | **One of 170 failed:** variant 74089, below |
| The 11 edge cases, the 43 faults found from outside and the 17 checks of the new commands | All held |
| The 97 bugs' checks, as corrected | 95 held, and quorum-reads-many-shares showed. liar-jams-rate-limits could not tell, and [a draft of its replacement failed](outside-checks-corrected.md#liar-jams-rate-limits-was-not-corrected) |

The tester made two false starts. The audit lacked `mete-lab`, and two checks on Slurm lacked their server's script. Neither had given a verdict, and both were started again, the audit on the same seeds.

**Variant 74089 broke `read-bound`.** Under the direct rule, a peer made 246 reads of 88 chunks, where the audit allows 176. It read all 88, lost power, read 73, lost power again, and then read 85 and finished.
Each cut came within a second of its last read. It had reported only three chunks as saved, and never read those again. The audit found no wrong copy and no loss.

But the first cut took reads that were nearly seven seconds old, where P14 speaks of two. That run's only `saved` event came 5.8 s after its start. A slow disk on the swamped machine would explain that, but we did not measure it.
So repeated power cuts can take a peer past twice its ceiling, unless it has `--max-reads`. This was not mended, and the seed was not run again.
