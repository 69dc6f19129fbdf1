# An agent that had missed a version said done with a blend of two

**Showed.** Under `--fresh` and the crash rule, an agent slept through one version, and then switched to a copy that still had a few bytes of the version before.

**Found by** a model tester.

**Cause.** A delta of blocks was stored under the root that its sender named. Its proof covers only the changed blocks, so the two nodes could differ elsewhere in the piece.

**Fix.** Such a delta is taken unread only under a seal, whose entry proves the whole piece. The last pass [holds it to that entry again](../own-hashes.md).

**Test.** `TestEveryWayIntoACopyGivesTheVaultsBytes`, and `TestAPatchOfBlocksIsCheckedWithoutReadingItsPiece` for a sender with another last version.
