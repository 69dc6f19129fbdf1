# A repair took a liar's bytes for a file that has a SHA-256

**Showed.** Under the crash rule, an agent lost a file, fetched it from a peer whose copy had other bytes with the same XXH3, and said done.

**Found by** a model tester.

**Cause.** A file's checksum was never tried again once it had matched. Its roots were to guard any repair, but those of the crash rule can be forged.

**Fix.** Under that rule a repaired file is hashed again before it is published. If it then fails, the pieces that came from peers are read from the vault.

**Test.** `TestARepairIsHeldToItsFilesHash`.
