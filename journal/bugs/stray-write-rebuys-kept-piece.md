# After a stray write to `current`, the next release bought a piece that an older version had intact

**Showed.** A release of one chunk cost 25.

**Found by.** A model tester, on repairs.

**Cause.** Under the crash rule a mend from another copy needed the job's own digest of the file. A file that has been written to hands none on, and nor does any file on a disk such as tmpfs, whose times prove nothing.

**Fix.** The import starts from a kept copy that nobody has written to, where it can tell. If the job still has no digest, a copy whose record lists the same version and checksum of the file may mend it.

**Test.** `TestAFileThatWasWrittenToIsTakenFromAKeptVersion`, on a disk and on tmpfs.
