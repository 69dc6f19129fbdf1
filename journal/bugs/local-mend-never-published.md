# A piece that was mended from a kept version never reached the output

**Showed.** A late peer fetched a rotten piece from an agent. `current` then stayed wrong through every scrub, while status said done.

**Found by.** A model tester, on the core.

**Cause.** [An earlier fix](kept-versions-mend-nothing.md) mended the piece on the stage and told the core that it was sound. So nothing published the stage, and the scrub read the staged file.

**Fix.** A local mend warns, and tells the core of the damage, which then publishes again.

**Cost.** None.

**Test.** `TestADamagedPieceIsMendedFromAnotherCopyOnce`.
