# With many datasets, hooks ran out of descriptors

**Showed.** Four or five of twelve hooks failed with "too many open files". e4c7020e does not have the bug.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** Each dataset kept an eighth of the limit open while its hook ran, in order to rescue files that the hook deletes.

**Fix.** All datasets share that eighth, and each takes at most half of what is left.

**Test.** `TestTheHooksOfAllDatasetsShareOneAllowanceOfOpenFiles`.
