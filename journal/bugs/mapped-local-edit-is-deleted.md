# A write through a mapping to a local file was deleted with its version

**Showed.** A job wrote to a `--local` file through a shared mapping, just before and just after the agent had carried it. When the version was pruned, the file was deleted, and its last bytes were nowhere.

**Found by.** A model tester. e4c7020e deletes every local file with its version.

**Cause.** A write to a mapped page that is dirty already moves none of the file's times, so the stamp that was taken at the copy still fitted.

**Fix.** The source is synced before it is copied. Its pages are then clean, and the next write moves its times.

**Cost.** One `fdatasync` for each carried file, which has nothing to write unless the file has just changed.

**Test.** `TestAWriteThroughAMappingAfterTheCopyKeepsTheFile` fails without the fix, if the test's folder is on a disk.
