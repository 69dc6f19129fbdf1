# `mete plan` forecast that an idle day costs no chunks

**Showed.** Four idle agents under `--release current` were billed 44,000 chunks a day, and the plan said 0.

**Found by.** A model tester, at e4c7020e.

**Cause.** Each check reads the whole pointer, and the plan counted every check as a request with no body.

**Fix.** The plan counts those reads. The reads themselves remain: an unchanged pointer still costs a chunk for each check.

**Test.** `TestIdleAgentsOfARepositoryPayForEachCheckOfItsPointer`.
