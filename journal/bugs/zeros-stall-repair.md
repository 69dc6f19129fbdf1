# A file that was cut short was never repaired if a lost piece was all zeros

**Showed.** The peer used a whole core, gave no reason, and outlived its `--linger`.

**Found by.** An outside test of 0790001.

**Cause.** The store forgot the pieces past the end and filled the gap with zeros. The core read those back, found the right root, and said
again that the copy was complete, without end.

**Fix.** A piece that the store does not hold is not loaded, whatever lies in its place.

**Cost.** Such a piece is fetched, though its zeros were right.

**Test.** `TestAPieceThatTheStoreHasGivenUpIsNotLoaded` fails with the fix taken out.
