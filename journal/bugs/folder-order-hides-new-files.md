# On a store that lists folder by folder, new files were left out

**Found by** a model tester, on the cloud connectors.

**How it showed.** On a store that lists as SeaweedFS does, an agent said done without the files of the new release.

**Cause.** `objects.ListAll` lists again by the ranges of the last listing, which happened to be in order. A range then
ended inside a folder, before a new key of that range had come. `Peek` lost the key in the same way.

**Fix.** A key out of order voids all ranges, so the prefix is listed whole, and `Peek` reports a change. Such a store
is listed by one request at a time.

**Test.** `TestAStoreThatListsByFolderLosesNoNewKey` in internal/source/objects.
