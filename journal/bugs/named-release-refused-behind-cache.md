# `get --release NAME` never finished behind a cache that ignores queries

**Showed.** It tried until its `--timeout`. e4c7020e does not have the bug.

**Found by.** A model tester, who read the mend of [aged-pointer-is-believed](aged-pointer-is-believed.md).

**Cause.** A fresh pointer was demanded even for a release that was given by its name.

**Fix.** A name never stands for other content, so such a run takes a cached pointer if it can get no other.

**Test.** `TestAGetNeverFollowsAStalePointer`.
