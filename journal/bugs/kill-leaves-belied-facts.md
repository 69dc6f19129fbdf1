# A later job took back damage that a hash had mended

**Showed.** An agent finished with a damaged read. A job with checksums mended the file, and was stopped before it had compacted its facts. The mended file was then lost,
and a job with no checksums took the damage from the first version again.

**Found by** [a review](../review-of-facts.md), by reading. It was reproduced once the mended file was removed between the runs. With a seal in place of the checksums it did not show.

**Cause.** Facts that name other bytes are displaced only after a copy is published. Until then the first job's facts stood beside the second's, and with pieces of another size nothing showed that they disagreed.

**Fix.** Where an unfinished job has held a whole file to a hash, a job with no hash of its own goes by that job's facts, and not by an earlier job's word (`Judge.summedSince`).

**Test.** `TestAMendOutlastsAStopBeforeTheSwitch`, with the mended file lost.
