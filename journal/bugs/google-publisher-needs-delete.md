# A publisher on Google was told to check the wrong rights

**Showed.** The denial and the manual said that only `--forget` deletes.

**Found by.** A model tester.

**Cause.** Google counts replacing an object as deleting it, and no design can avoid replacing the pointer.

**Fix.** Both now ask for `storage.objects.delete`. `publish` warns of parts that it cannot delete. See [one client for readers and writers](../one-client.md).

**Test.** `TestStoresWithQuirks`.
