# One failed read of the record was taken for no record

**Showed.** After one EIO on the journal, `get` cleared it and read 400 of 400 chunks again, in silence.

**Found by.** An outside test of 0790001.

**Cause.** Errors in opening an earlier job's record, or in reading its files, were ignored, and the store then started
afresh.

**Fix.** Only a record that is absent or makes no sense counts as none. Any other error ends the run and clears nothing. An
unreadable block of a journal is given up only if an earlier run failed on it too, and the disk can read the mark that this
run left. A block of a donor's file is given up only if it fails twice, and the disk answers another read after each time.

**Cost.** A journal with a block that is really bad fails one run. An agent tries again by itself.

**Test.** `TestARecordThatCannotBeReadIsKeptForTheNextRun` and `TestAnOutageCostsNoPieceOfAFileThatIsBeingCopied` fail on
0790001. `TestAJournalIsGivenUpOnlyIfItStaysUnreadableOnADiskThatAnswers` fails if the mark is not read.

**Tried.** Skipping a bad block at once loses everything in an outage. Skipping it in any second run does so too, if the
outage lasts two runs.
