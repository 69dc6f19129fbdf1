# A stale seal that is uploaded after an overwrite ties the old bytes to the new time

**Open.** Found while [its relatives](list-ties-old-bytes-to-new-version.md) were mended.

**How it shows.** An object is sealed, and then overwritten behind a gateway that keeps its ETag. The old seal is uploaded after that, and a node that never saw the old time takes the old bytes from its peers.
Once the seal is removed, that node keeps them, says `done`, and may hand them on.

**Cause.** A seal fits a listing by its ETags. Its trailer has one hash of all the times of writing, which shows that some time has moved, but not which. The node suspects only the objects that are newer than the seal's own file.

**What was weighed.** To suspect every object would cost a whole copy when a seal is dropped from a bucket that has been copied. The exact mend is to read the seal's times when their hash differs, and to record those.
That needs the seal's listing to travel to nodes that have listed for themselves, and has not been built.

**Test.** The last row of `TestANewcomerKeepsOnlyWhatWasReadUnderItsTime` in internal/fleettest, which is expected to fail.
