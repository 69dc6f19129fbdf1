# A delta rebuilt an older version's bytes that had the same XXH3

**Showed.** Under the crash rule, two versions of a piece were made to collide. An agent that had missed the second said done with the first one's bytes. With a checksum it never finished.

**Found by** the seeded test of the ways into a copy.

**Cause.** Only the root showed that a delta had given its sender's bytes, and the receiver's base may be another version.

**Fix.** Each delta ends with 16 bytes of a cryptographic hash of the piece.

**Test.** `TestEveryWayIntoACopyGivesTheVaultsBytes`.
