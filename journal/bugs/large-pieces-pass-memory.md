# With pieces of some megabytes, peers took two to three times the promised memory

**Showed.** With chunks of 8 MiB, sound peers on a quiet night peaked at 334 to 691 MiB.

**Found by.** An outside test of 0790001.

**Cause.** The limits counted pieces and not bytes. Every spot check also stays in memory.

**Fix.** Reads, read-backs, pieces that wait for the disk, and the last pass each have 16 MiB. The heap's goal is 160 MiB, down from 200. A
job with pieces of over about 8 MiB is refused, and so is one whose spot checks could pass 48 MiB, unless the operator has set `GOMEMLIMIT`.
With chunks of 8 MiB the worst peak was then 175 MiB among three peers and 168 among eight under the crash rule, 196 under the quorum rule
and 128 under the direct rule, in one run each.

**Cost.** Those refusals. Only two reads of 8 MiB overlap, so a distant vault is read more slowly. The collector runs more often near the
goal.

**Test.** `TestReadsAreBoundedInBytes` and `TestAJobThatWouldNotFitInMemoryIsRefused` fail with the fix taken out. No test measures the
peak.

**Tried.** Bounding the reads alone left peaks of 286 and 323 MiB.
