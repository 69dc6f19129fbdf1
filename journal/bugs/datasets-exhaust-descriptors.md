# An agent with thirty datasets of small files runs out of open files

**Showed.** With a limit of 4,096 and a vault 50 ms away, 17 to 25 of 30 datasets failed with "too many open files". The same files as one dataset took 335 descriptors.

**Found by.** A model tester, at e4c7020e.

**Cause.** Each dataset has its own HTTP transport, which may keep 512 idle connections, and keeps them after its sync. Nothing counts connections for the whole process.

**Open.** The process needs one bound on its connections to vaults. A dataset whose vault hangs must not be able to keep them all.

**Test.** `TestDatasetsShareABoundOnConnections` in internal/source/rest is expected to fail.
