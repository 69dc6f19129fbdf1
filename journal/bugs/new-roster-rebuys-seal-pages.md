# A new roster in mid-sync bought pages of the seal's table again

**Showed.** A `stage` of 12 hosts was killed and run again. Four hosts each read chunks of the seal that they had been served before. No chunk of the data was read again. The audit fails on that.

**Found by.** The audit, in its variant 90003, as a breach of `paid-once`.

**Cause.** The importer passed an unfinished job's pages only to the same job, and each `stage` has a new roster.

**Fix.** A job takes each page that has the seal's hash from any unfinished job under the same seal. The beginning of a page passes as a piece's does.

**Test.** `TestAPageOfASealOutlastsANewRoster` replaces the test that was expected to fail. It adds a damaged page and a begun one.
