# Reads of a file's last version were taken for the next, though its hash had changed

**Showed.** A file of 4.0 MB changed and kept its ETag. It cost a node under the direct rule 6.6 MB.

**Found by.** A model tester.

**Cause.** The old reads were settled, since the hash would catch them. When it did, the whole file was read again.

**Fix.** A peer that reads all for itself holds such pieces back and reads the rest. If the new hash then fails, it reads only those pieces. If the old hash was a slip, they cost nothing. A fleet under the crash rule still settles them, since its peers would otherwise wait for each other's pieces.

**Test.** `TestReadsUnderAnotherHashAreReadAgainBeforeAnyOthers`.
