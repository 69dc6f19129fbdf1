# A damaged spot check convicted two honest peers

**Showed.** Ten honest peers with a checksum and `--read-twice always`. One bit flipped in one spot check. Its reader convicted a sound
peer, and was convicted by all for that.

**Found by.** A tester of the core.

**Cause.** Single chunks were read once, and a peer judges and testifies by them before any sum could show the damage.

**Fix.** Where anything is read twice, so is every single chunk, in any file. `mete plan` counts that.

**Cost.** Some twenty chunks more for each peer, and one for each liar that is caught.

**Test.** `TestASingleChunkIsReadTwiceWhereReadsMayBeDamaged`, which fails with the second read taken out. In the tester's fleet nobody is
convicted any more.

**Kin.** A damaged read of a whole piece: [flip-convicts-honest-peer](flip-convicts-honest-peer.md).
