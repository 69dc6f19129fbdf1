# Rot that a peer found was mended on the stage, and never published

**Showed.** `current` kept its wrong bytes, with no warning, and status said done.

**Found by.** A model tester, on the core. It came with the fix of [kept-versions-mend-nothing](bug-kept-versions-mend-nothing.md).

**Cause.** A piece that was mended from a kept version was reported as sound, so the core saw no reason to publish. The scrub then read the staged file.

**Fix.** A local mend now also reports the piece as doubted, as the scrub does, whatever led to the load.

**Cost.** One more read of that piece from the disk.

**Test.** `TestRotThatAPeerFindsIsMendedInTheVersionInUse`.
