# The check of the promises after the last fixes

All runs were on one machine of 32 cores. Those on 37354f01 ran beside the whole test suite, and the disk was saturated for most of that time. No run found a wrong copy.

| Check | Build | Outcome |
|---|---|---|
| Promises, fixed fleets | 37354f01 | 71 fleets, and none broke a promise |
| Promises, all kinds | 37354f01 | **2 of 72 fleets broke one** |
| Promises, managed fleets | 37354f01 | **1 of 29 fleets broke one,** and P142 never came up |
| Promises, managed fleets | f4199c9c | **2 of 55 fleets broke P23.** Both are repairs that [the judge did not know](outside-checks/repair-of-version-in-use.patch) |
| The checks of earlier bugs in e4c7020e | 37354f01 | Stopped after 226: 217 held, 4 showed and 5 could not tell |
| The nightly sync, 2 seeds; meddling, 2 seeds; a repository in a folder | aa4abb81 | All held |
| Fleets that change, releases, and the faults of 991d55c | acaadc7e | 17, 16 and 43 held, of as many |
| The bugs of 0790001 | acaadc7e | All held but quorum-reads-many-shares, three of them [after a port](outside-checks/list-of-files.patch) |

## What has not been traced

- **Seed 628039050, P110 and P115.** With no roster, a `get` was restarted for a change of `--members`, paused 0.6 s later for 6.5 s, and then reported a slow disk. The last finished node left 23 s after the pause had ended.
- **Seed 628039033, P96.** A `get` that was stopped while it repaired rot gave a cost of 1,401 chunks, and had asked for 1,329.
- **Seed 628787047, P23.** An agent was launched 15 ms after a roll-out began, and started on a release that the judge had not seen it list. The corrected judge reports it too.
- **Sequence 5 of `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve`** failed in a run of all the tests. Played alone under load, it failed 18 times in 671, and 15 times in 671 on acaadc7e.
  A sync under a seal is stopped, one under checksums finishes, and one with no manifest then buys a few chunks of an unchanged file again. The test is unchanged, so it will fail now and then until that is mended.
