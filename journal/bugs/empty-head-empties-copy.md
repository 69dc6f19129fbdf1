# A HEAD with a length of 0 replaced a sound copy with an empty file

**Showed.** A server answered HEAD with `Content-Length: 0`, and GET with all the bytes. `get` emptied the copy, and said done.

**Found by.** An outside test of 0790001.

**Cause.** Every other size is checked by each read, but an empty file is never read.

**Fix.** A size of 0 that no listing backs is tried by asking for the first byte: for a single file, a hidden one, and one that is
listed with no time. On S3 too, unless the ETag is the MD5 of nothing.

**Cost.** One request for each such file, and no chunk if it is empty.

**Test.** `TestAFileIsNotEmptyByHEADAlone`. 0790001 gives no error in any of its five cases.
