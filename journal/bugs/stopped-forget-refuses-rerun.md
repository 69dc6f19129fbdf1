# A stopped `--forget` of an unfinished release could not be run again

**Showed.** The second run found no such release, and left 60 objects.

**Found by.** A model tester.

**Cause.** The first run removed the only record of the name, and deleting needed a name.

**Fix.** Such a name is recorded as forgotten with no content, so it stays free. An unknown name is reported after the unused objects are deleted. See [one client for readers and writers](../one-client.md).

**Test.** `TestAForgetDeletesWhatIsUnusedWhateverItsName`.
