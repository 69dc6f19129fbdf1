# The record of a very large tree could not be read back

**Showed.** A record of over 256 MiB was written, and then taken for damage. So `verify` failed, and each night read
everything again.

**Found by.** An outside test of 0790001.

**Cause.** Only reading had a limit.

**Fix.** A memo is read whatever its size.

**Cost.** None, but such a record is in memory several times over while it is read. The test takes 1.1 GB.

**Test.** `TestARecordOfOver256MiBIsReadBack`, which says "no intact record" on 0790001. It is left out under the race
detector, for its memory.
