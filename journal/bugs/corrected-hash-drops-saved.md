# Correcting a wrong hash in mid-sync threw away what was saved of the file

**Showed.** A fleet began with last night's `--sha256`, was stopped at 72%, and was given the right one. It read everything again, though the file and its ETag had never changed.

**Found by.** A tester of the core. 0790001 had it too.

**Cause.** Another hash for a file that was only begun was taken to show a change behind its ETag.

**Fix.** That holds only where the ETag may be an mtime. Elsewhere the pieces are kept, and the new hash checks them.

**Cost.** If a vault does keep a true ETag across a change, in mid-sync, that file fails its hash first, and needs its second try or a new seed.

**Tried.** At first they were kept as settled where peers may lie too, which was [renewed-hash-convicts-fleet](renewed-hash-convicts-fleet.md). There they are now provisional.

**Test.** `TestCorrectingAHashInMidSyncKeepsWhatWasSaved` fails without the fix.
