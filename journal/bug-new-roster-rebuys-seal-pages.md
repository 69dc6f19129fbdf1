# A new roster in mid-sync buys pages of the seal's table again (open)

**Showed.** A `stage` of 12 hosts was killed and run again. Four hosts each read chunks of the seal that they had been served before. No chunk of the data was read again. The audit fails on that.

**Found by.** The audit, in its variant 90003, as a breach of `paid-once`.

**Cause.** The importer passes an unfinished job's pages only to the same job, and each `stage` has a new roster.

**Left.** No mend was tried. The pages could pass to any job with the same seal and selection.

**Test.** `TestASavedPageOfASealOutlastsANewRoster` is expected to fail.
