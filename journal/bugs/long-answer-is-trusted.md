# An answer that was not its range was taken for it

**Showed.** A server kept the ETag and `Content-Range`, but sent the whole file, or the range compressed. `get` said done with
wrong bytes.

**Found by.** An outside test of 0790001.

**Cause.** Only a `Content-Length` that was too large was refused. The reader stopped at the bytes that it wanted, and kept the
chunks of an answer that was too short.

**Fix.** A length must be the range's. An answer with none is kept only once it has ended where the range does. A
`Content-Encoding` must be that of a HEAD; on S3 it must come with a length.

**Cost.** An answer with no length that is cut off is paid for again, so the next request asks for half as much. A file that is
stored encoded on a web server takes a HEAD for each read.

**Test.** `TestOnlyTheRangeItselfIsTaken`, for a web server and S3; 0790001 keeps wrong bytes in five cases.
`TestAWayThatCutsLongAnswersIsOutlasted` guards the fix's own cost.

**Tried.** Reading such an answer into memory first. The watchdog did not hear those bytes, so a slow one passed for silent.
