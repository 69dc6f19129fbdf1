# A liar's piece was written over saved chunks

**Showed.** After a new version changed the size of a piece, a peer beside one liar read 38 to 54 of its saved chunks again.

**Found by.** An outside test of 0790001.

**Cause.** Remnants lie in their place in the file, and a provisional piece was written to that same place.

**Fix.** A provisional piece is compared with its remnants first. If it differs, they are made durable in `displaced`, in the
state folder, where this job and later ones find them.

**Cost.** One read of the disk for each provisional piece that has remnants, and a synced write for each that is forged.

**Test.** `TestSavedChunksOutlastAForgeryThatIsWrittenOverThem`. Without the comparison all 300 saved bytes are lost.

**Tried.** Copying the remnants into the journal passed the same case. But it held all of them in memory, forged over or not,
left a gap before they were durable, and hid them from the next job.
