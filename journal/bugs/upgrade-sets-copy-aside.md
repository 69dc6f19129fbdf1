# A tree that an early release had synced was set aside whole

**Showed.** After an upgrade from d013375, under the quorum or checksum rule, all the old files were in `ref.set-aside-1`.

**Found by.** An outside test of 0790001.

**Cause.** That release's receipt has no stamps, so only its roots can vouch for a file. They bind a chunk's place in the
whole dataset, and were thrown away.

**Fix.** Such a record is checked in the way that it was made. Its files are reused too, and get new roots from the bytes
that matched.

**Cost.** None.

**Test.** `TestACopyWithTheRootsOfAnEarlyReleaseIsKnownAndReused`, which fails if the record is not told apart.
`TestWhatAnEarlierReleaseSavedIsTakenUp` covers 0790001.
