# `mete release URL` advised a flag that it lacked

**Showed.** At a server that refuses queries, it exited with 1 and said to add `--trust-cache`. e4c7020e does not have the bug.

**Found by.** A model tester, who read the mend of [aged-pointer-is-believed](aged-pointer-is-believed.md).

**Cause.** Only the commands that copy had the flag.

**Fix.** `mete release` has it too. It does not fall back by itself, since its list says which release is current.

**Test.** `TestAGetNeverFollowsAStalePointer`.
