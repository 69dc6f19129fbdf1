# Under a seal, one touched file stopped `--reuse` from lending any file of its size

**Showed.** All 800 chunks of four new shards were bought.

**Found by.** A model tester, on `--reuse`.

**Cause.** A file with a new version and its old checksum ruled out all lent files of its size, under any seal.

**Fix.** It does so only where the seal is a store's hashes of the parts, which may be as stale as the checksum. There the whole size is still ruled out, since a root is found in any lent file.

**Test.** `TestATouchedFileKeepsNoOtherFromBeingLentUnderASeal`.
