# `--liars 0` kept what a follower had forged under the crash rule

**Showed.** Two members took a forged file from a follower under `--faults crash`. Under `--faults byzantine --liars 0` they said done with it, and served it to a new follower.

**Found by.** A model tester.

**Cause.** A job with no liars among its members took any earlier job's word, and a fact did not say whether that could have been a follower's.

**Fix.** A job that takes the word of nodes on no roster is marked, and so is each job that inherits or receives its pieces. Only the facts of unmarked jobs count where followers may lie, unless a hash will judge the file. Facts of e4c7020e's crash rule count as marked.

**Test.** `TestWhatAFollowerMayHaveSaidIsNotKeptOnceFollowersMayLie`.
