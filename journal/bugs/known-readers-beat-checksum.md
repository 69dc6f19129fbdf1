# Liars who chose their places had a true checksum blamed

**Showed.** 64 peers with a true `--sha256`, and the first 24 readers of one piece lying. None of the 40 honest peers finished, and all
blamed the checksum. A later job with no checksum took over the forged piece as settled.

**Found by.** A tester of the core, on the first attempt at [known-readers-forge-copy](known-readers-forge-copy.md).

**Cause.** A quorum by prefix settles pieces of a file with a checksum too. Such a job asks for no seed, so its orders are public.

**Fix.** Where every file has a hash, a quorum is always more votes than there are liars (`job.Guarded`). A tree with some files that have
none goes by its seed, as those do.

**Cost.** Nothing on a quiet night, or on the plan's bad one. A wrong checksum takes ℓ+1 readers of each piece of its file to show, as may
liars who have aimed. The ceiling that `mete plan` prints for the checksum rule, with 300 liars of 800, rose from 226 shares to 424. The old
one held only because the job failed first.

**Test.** `TestLiarsWhoChoseTheirPlacesCannotHaveAChecksumBlamed`, which failed before the change. The tester's fleet then ended with 40
exact copies of 40.
