# An object that MinIO had copied and compressed failed its CRC

**Showed.** MinIO had compression on, and an object was published by a copy within the store. `get` read the right bytes, and failed their CRC, as 0790001 did.

**Found by.** A tester of the connectors.

**Cause.** MinIO makes up a sum for a copy, and takes it of the compressed bytes.

**Fix.** If it says that an object is compressed, and the ETag is a plain MD5, that is checked in place of a CRC or a SHA-1.

**Cost.** An MD5 is slower to check. On MinIO a run that 0790001 had failed then finished with no read, and finished copies were kept.

**Test.** `TestTheETagOfAnObjectThatMinIOHasCompressedComesBeforeItsCRC` fails without the fix.

**Kin.** The first fix left out copies that are also encrypted with SSE-S3, whose ETag is their MD5 too (found by a tester of the fix). The same test holds that.

**Not ours.** Under SSE-KMS such a copy has no right sum at all, and needs `--skip-weak-checksums`.
A copy that is asked to have a new SHA-256 gets a wrong one too. mete refuses bytes that fail the vault's hash, and should. Upload such an object, or copy one that has its SHA-256 already.
