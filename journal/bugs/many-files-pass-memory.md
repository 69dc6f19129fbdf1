# Many files take more than 256 MiB

**Showed.** An agent with a release of 500,000 files took 278 MiB on its first night and 389 on a later one. With a seal it took 339.

**Found by.** A model tester.

**Cause.** The list of files took 290 bytes for each, an agent had two arrays at once, and copies of the policy kept the seal's table.

**Fix, in part.** Long lists are [packed](../packed-list.md). Half a million files now take about 200 MiB on a first night, and 237 to 261 on a later one.
Of twelve later nights of agents, two passed 256, both with a release. A million take 254 and 480. So the bug stays open.

**Tests.** `TestTwoJobsOfHalfAMillionFilesFitIn85MiB` and `TestAShelfKeepsNoListOfFilesAlive` pass. `TestTheLargestTreesJobFitsIn256MiB` is still expected to fail.
