# A review of the log of facts

A model that wrote none of `facts`, `legacy` or the new `replica` tried to make [the judge](facts.md) trust too much. It read those packages and `depot`'s witness,
and then ran fleets against both the new store and release a45b5564.

## Method

- **Sequences in one process** (`TestNoSequenceOfRunsBelievesADamagedRead`). Five members make five runs, under `get` or as agents. The first member gets damaged answers in the first runs.
  The rule, seed, hash and seal change between runs, runs are stopped early, one member's disk is copied to another, and one file of a log is cut short.
  A run with a proof must be exact. So must one that allows for a liar, and every run after all members have had such a copy.
- **The same with real processes,** SIGKILL and zeroed blocks in a log. Up to two of each sequence's first runs were made by release a45b5564, so the rest began from converted state.
- **Not varied:** the roster, apart from the copied disk; liars that choose their forgeries; object stores; the loss of both files of a log.

| Build | Sequences of 300 with a wrong copy |
|---|--:|
| Release a45b5564 | 10 |
| The new store, as first written | 23, of which 15 were right in that release |
| With the first mends | 1, and none of 200 more |
| As it stands | 0 |

With real processes, 1 sequence of 42 gave wrong copies before the mends, and none of 30 after them.

## Finds

| | Find | Found by | Outcome |
|--:|---|---|---|
| 1 | **A mended copy went back to the damage.** An agent finished with a damaged read, a seal or a quorum mended the next version, and the crash rule was used again. Hashes of two kinds cannot be seen to disagree, so the old root was laid over the new bytes, which were then "repaired" from the old version. This was new | Reading, then both rigs | Mended by `facts/displace.go`. `TestAMendedCopyDoesNotGoBackToAKeptVersionsDamage` |
| 2 | **A job could use a fact that its own retraction did not cover,** since `relate` is wider than `overlaps` was. A hash that failed under `--ignore-etags` was forgotten without that flag. The release had this too | Reading, then a test | Mended. `TestAFailedHashCountsUnderEveryNameOfTheFile` |
| 3 | A verdict was stamped when a worker wrote it, so one that was reached just before a refutation could outlive that | Reading; never reproduced | The node now stamps the effect |
| 4 | An unfinished job's refutation spared the votes that it had taken from another unfinished job | Reading; never reproduced | Widened |
| 5 | After a power cut had shortened the second file of a log, a lost tail of the first could hide a retraction | Reading; never reproduced | Both are read if their sizes differ |
| 6 | Under the direct rule, a member's old damaged read beat the copy that had mended it. The release had this too | The sequences | Mended with the first find. Seed 193 needed one more mend: compaction had dropped sealed facts under a seal that was once contradicted |
| 7 | Wrong facts are displaced only when the log is compacted, just after publishing. A kill in between, followed by another job, may leave the first find open | Reading; never reproduced | Open |

**The lesson.** "No fact means no trust" held everywhere. What failed was its other half: two true facts can name different bytes, and something must say which lost.
The old store did that without saying so, by trying the newest copy first.

The conversion of old state showed no fault of its own. Its retractions come before its facts, its clock is negative, and a record's head is rewritten before the new program adds to that journal.

## The tests of `replica`

The names of all tests were compared with those of release a45b5564, and the changes to 22 of the package's test files were read. Eleven names are gone.

- Six were renamed, and now check an outcome where they had looked at deleted fields.
- Four are rows of `TestWhatAnEarlierReleasesQuorumsSettled`, and each of their cases is there.
- One tested a hash function that is gone.

No case that guards against a wrong copy was dropped. Three expectations now allow more, and each rests on a later check: a guest that believes more may serve in place,
pieces with a stale hash are settled under the crash rule where a new hash will check them, and a forgotten read may be held as a guess under a seal.
`TestADeferredVersionGivesAFileThatNoNewerHas` no longer checks that a useless version stays unopened, which is a matter of cost.
