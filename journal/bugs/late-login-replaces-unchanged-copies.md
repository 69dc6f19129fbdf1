# One late host made `stage` replace the unchanged copies of the others

**Showed.** An index in a copy was deleted under `--delete-foreign`, and without the flag that host failed.

**Found by.** A model tester, on `mete stage`.

**Cause.** Another number of hosts cuts other pieces, so the job staged a tree of its own, and published that.

**Fix.** If the standing copy's job had the same versions of the same files, the store takes it over as it stands, once the bytes have been compared. A user's files are then no obstacle. If one of mete's files has been edited or has rotted, the copy is replaced as before.

**Cost.** Files that were cloned or copied to the stage are read once more. If the takeover fails, a refusal comes after the sync, and not before.

**Test.** `TestANewJobOfTheSameDataLeavesTheCopyAsItStands`.
