# One damaged byte and a first hash cost the whole file

**Showed.** Four finished copies each had one damaged byte. The next run was the first with `--sha256`, under the same strong ETag, and bought all 800 chunks again.

**Found by.** A tester of the core.

**Cause.** The new hash was tried on the bytes as they lay, so rot passed for a changed file.

**Fix.** If such a file fails, and some piece has lost its root, the others are taken, and the hash judges the mended file. A job that signs takes them as provisional, and only under the checksum rule.

**Cost.** A file that fails its first hash is read from the disk once more. One that has both rotted and changed [can be paid for twice](rot-and-change-pay-twice.md).

**Tried.** To take the pieces as settled under every rule. Where peers may lie and the file had changed too, that blamed a true hash.

**Test.** `TestOneDamagedByteAndAFirstHashCostOnePiece` fails without the fix.
