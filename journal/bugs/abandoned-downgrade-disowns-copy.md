# After an abandoned downgrade mete no longer knew its copy

**Showed.** `get` refused an untouched copy with "mete did not put ... there", once a `get --force` of release 991d55c had been begun and stopped.

**Found by.** A model tester, on the operator's tools.

**Cause.** That release reads a receipt of a later format as one of d013375, and writes the nonsense back as a sound receipt of its own.

**Fix.** Such a receipt has the start of the format line where the ID of the stage belongs. It counts as lost, and is made anew from the archived record of the standing copy, whose files are then known by their bytes. Without that second step the whole copy was set aside.

**Cost.** None.

**Test.** `TestAReceiptThatAnEarlierReleaseGarbledCountsAsLost`.
