# Many files take more than 256 MiB

**Showed.** An agent with a release of 500,000 files took 278 MiB on its first night and 389 on a later one. With a seal it took 339.

**Found by.** A model tester.

**Cause.** The list of files took 290 bytes for each, an agent had two arrays at once, and copies of the policy kept the seal's table.

**Fix, in part.** Long lists are [packed](../packed-list.md). Half a million files now take about 200 MiB on a first night, and 220 to 222 on a later one, in six runs with a seal or a release.
A million take 249 and 322 with a release, and 344 and 318 with a seal. So the bug stays open for those.

**Tests.** `TestTwoJobsOfHalfAMillionFilesFitIn85MiB` and `TestAShelfKeepsNoListOfFilesAlive` pass. `TestTheLargestTreesJobFitsIn256MiB` is still expected to fail.
