# One bad block stopped `mete vault` from serving any file

**Showed.** The vault exited with 1 as it started, though no node wanted the damaged file.

**Found by.** A model tester, on the vault's ETags.

**Cause.** The vault hashes each file before it lists it, and an error there failed the whole listing.

**Fix.** Such a file is listed without its hash, and only its own reads fail. Each listing tries it again, up to the first error. A seal that was made through the vault does not fit while the file cannot be hashed.

**Test.** `TestABadBlockSpoilsOnlyItsOwnFile`.
