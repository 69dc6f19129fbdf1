# The known issues of 991d55c, one by one

**Problem.** The README of 991d55c listed 55 known issues, and the manual had come down to ten. A list can be shortened by mending, but also by
renaming. Someone who wrote none of the mends followed each of the 55 to its test and its journal entry at 51a01f6f.

| Where it had gone | Count | Verdict |
|---|--:|---|
| Still an open issue | 6 | |
| Off every list | 22 | See below |
| Under an assumption | 19 | Each keeps its test. Two were moved back |
| In the table of errors, as a safe stop | 8 | Each keeps its test. Three were moved back |

## Off every list

Seventeen were mended. Their test now passes as an ordinary one, or the entry names the test that replaced it. Five were closed by less than a mend:

| Issue | What it is now |
|---|---|
| fresh-query-always-fails, marker-minds-fresh-query, subfolder-minds-fresh-query | A refusal that names `--trust-cache`. [A trial](bugs/fresh-listing-falls-back-to-cache.md) shows that no client can tell these servers from a stale cache |
| [fresh-seal-called-stale](bugs/fresh-seal-called-stale.md) | A refusal that says to seal with `--from` |
| [rerun-passes-max-reads](bugs/rerun-passes-max-reads.md) | The same reads are made, but `--max-reads` no longer claims to cover them. The page of known issues now says so |

## Moved back to the open issues

| Issue | Was under | Why that was too kind |
|---|---|---|
| flip-convicts-honest-peer, stale-cache-convicts-peer | A1 | The vault itself tells the truth in both. A second read prevents the first, and mete chooses not to make it |
| old-farewells-strand-peer | Safe stops | A live honest peer does not finish, which is the third promise |
| rollback-leaver-holds-fleet, full-disk-loses-farewells | Safe stops | The process does not stop |
| imported-forgery-stays, which is what is left of old-forgery-is-inherited | A3 | Those liars were within what 0790001 promised to withstand. The wrong copy is mete's own doing |

Each has an argument that no mend is free. That explains why it is open, and does not make it an assumption.

## Issues that had no test

Five of the ten had none, and nor had A2. `TestEachOpenIssueNamesATest` now demands one. That made twelve open issues, and [the last audit](promises-checked.md#the-audit) added one, which was then [mended for agents](bugs/lost-records-block-folder.md).

| Name | Test |
|---|---|
| wiped-after-done-strands | `TestAPeerThatLosesItsDiskJustAfterDoneIsRefilled` |
| hostile-followers-slow-sync | `TestHostileFollowersCostLittleTime`: 7.4 s against 4.2. With the vault as the bottleneck it did not show |
| long-links-delay-blame | `TestOverLongLinksAWrongChecksumIsBlamedWithinAMinute` |
| many-files-pass-memory | `TestTheLargestTreesJobFitsIn256MiB`. It measures only the job, and scales that up |
| paused-upload-is-copied | `TestAPausedUploadIsNotTakenForARelease` |

**Not reproduced.** Liars that surround a follower delayed it in none of four variants of seed 520001140: it took 21 to 26 s, and 23 s with no liars.
The two and ten minutes come from [reading the code](circles-of-liars.md), and no attack plays them. That issue is now a sentence of hostile-followers-slow-sync.
Two cases under the assumptions have no marked test either: a cache that serves old bytes under a new ETag, and reads that a kill catches before a web server has confirmed them.
