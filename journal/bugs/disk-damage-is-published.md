# What the disk had really stored was never checked

**Showed.** One bit of a saved piece was changed beneath ext4, 40 s before `done`. The peer published the copy, with the true digest.

**Found by.** An outside test of 0790001.

**Cause.** Each piece was read back a moment after it was written, which the page cache answered. There was no later read.

**Fix.** See [the last pass](../../docs/design/storage.md#the-last-pass). It comes after the sync and before the copy is published. What is wrong is
fetched again, and its file is read again. A piece that it has condemned is not believed from the cache, nor passed over as being in a clone
already.

**Cost.** One read of the copy before `done`, at the disk's speed. On a first night of 2 GB that was lost in the noise of a busy machine:
4.4 s, against 5.6 before.

**Test.** `TestWhatTheDiskStoredWronglyIsNotPublished` fails without the pass, and also if the pass comes only after publishing.
