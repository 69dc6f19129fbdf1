# A file that was copied during one long write stayed half written

**Found by** a model tester, as a lead on plain use.

**How it showed.** A `get` of a path on ext4 ran while one `write` replaced a file's gigabyte in place. It said done with
a part of the old bytes, and so did a second `get` after the write.

**Cause.** The kernel sets the change time as a write begins. The readers overtook the writer, under the final version.

**Fix.** After it has taken a file's version, `Root.Open` waits for any write that is under way, by a seek that needs the
inode's lock. That serves `mete vault` too, and costs one system call for each request. An overwrite with direct I/O
may not hold that lock, and was not tried.

**Test.** `TestAFileIsNotReadInTheMiddleOfOneLongWrite` in internal/source/folder.
