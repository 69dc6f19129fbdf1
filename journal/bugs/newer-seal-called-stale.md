# A single file's seal that was newer than the listing was taken for stale

**Showed.** A release came while a peer was paused between its listing and the seal. It started on the old version under a dearer rule, and failed at its first read.

**Found by.** The outside check of the promises.

**Cause.** After a seal that did not fit, only a tree was listed again.

**Fix.** A single file is too, and the look begins again if it has changed.

**Cost.** One more unbilled request for each look at a stale seal.

**Test.** `TestASealThatIsNewerThanTheListingIsNotTakenForStale` fails without the fix.
