# A copy that had just been restored was taken for mapped, and was left on the disk twice

**Showed.** On ext4 with `data=journal`, `get` within half a minute of a `cp -a` copied every file again, and set the first aside as somebody's work.

**Found by.** A tester of operations. 0790001 did not have it.

**Cause.** Pages that could not be evicted counted as mapped, but those that have yet to be written stay too. And a file that was replaced by its own copy was judged by its stamp, which the restore had changed.

**Fix.** A file whose pages stay is synced, up to twice, before it counts as mapped. And before a repair is published, files with changed stamps are hashed, as they are before a new version: one that is sound is not set aside.

**Cost.** On such a disk, up to two syncs of each file that stays in the cache. The first repair of a restored copy reads it once more.

**Left.** A file that really is mapped still [needs room for a copy](mapped-file-is-taken-away.md).

**Test.** `TestAFileThatWasJustWrittenDoesNotPassForMapped` and `TestARestoredFileThatIsReplacedByItsCopyIsNotSetAside` each fail without their half.
