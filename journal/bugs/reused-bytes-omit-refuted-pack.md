# After a restart, `reused_bytes` left out the sound files of one pack

**Showed.** The figure was 5 to 10 kB short in about one run in ten of the check of [restart-rebuys-guessed-pack](restart-rebuys-guessed-pack.md). Nothing more was read or moved.

**Found by.** That check. A build that logged each piece that it counted then showed the cause.

**Cause.** The import had a guess at a pack's changed file, so it recorded the whole pack as provisional. Only that import knew the size of the pack's other files.
After a restart the seal refuted the pack, and all of it counted as fetched. A guess that the seal bore out was left out too, with no restart.

A file of 495 bytes was [once left out](../promises-with-releases.md) after a kill and a power cut. It fits this cause, but that run was not played again.

**Fix.** A pack's file counts as reused if what lies in its place has the seal's root, whichever run put it there.

**Cost.** Four bytes of memory for each file of a sealed job that has packs and an older copy.

**Test.** `TestTheSoundFilesOfARefutedPackCountAsReused`, which fails without the fix.
