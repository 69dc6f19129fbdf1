# A copy that was being fetched again was believed as if it were finished

**Showed.** Four peers finished, their outputs were deleted, and the same command fetched them again. One read had a flipped bit. They were stopped, and went on without the hash: all four said done with that bit,
despite `--read-twice always`, or though the sum had been seen to fail. And where a right hash was added in mid-fetch, all that was saved was bought again.

**Found by.** A tester of the core.

**Cause.** A job stays finished when its output goes, and nothing of a finished job was in doubt. But a new read's root took the place of the proven one. And the roots of pieces that had yet to come made half a file pass for a whole one, which then failed the hash.

**Fix.** The journal shows which pieces have been settled with two roots. Of the files that a finished job is fetching again, an heir is offered only the pieces that are there and have had no other. Those are what the job was done with,
so the only doubt left is a new hash. The journal's format is as it was, so this holds for older state too.
A tester then got round that with a new seed, whose job took up such a repair as a guest. A copy under repair that has such a piece now takes no guest.

**Cost.** A piece that was once misread is read again, though it was put right, if it is deleted and its job then gives way in mid-fetch.

**Test.** `TestWhatAJobTakesOfACopyThatWasBeingFetchedAgain` and `TestACopyWithARepairThatDiffersTakesNoGuest` fail without the fix. The tester's three cases now end with exact copies, and nothing saved is bought again.
