# An agent with thirty datasets of small files ran out of open files

**Showed.** With a limit of 4,096 and a vault 50 ms away, 17 to 25 of 30 datasets failed with "too many open files". The same files as one dataset took 335 descriptors.

**Found by.** A model tester, at e4c7020e.

**Cause.** Each dataset had its own bound of 256 requests, and its own HTTP transport, which kept 512 idle connections after the sync. Nothing counted either for the whole process.

**Fix.** All datasets draw their requests from one stock of 512, and quiet ones close their idle connections when another needs room. See [process-limits](../process-limits.md).

**Test.** `TestDatasetsShareABoundOnConnections`, `TestBusyLimitersComeToHoldEqualPartsOfTheProcessShare` and `TestVaultsThatHangLeavePlacesForAnother`.
