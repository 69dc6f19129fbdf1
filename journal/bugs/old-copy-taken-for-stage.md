# After a kill and a restore, the old copy was taken for the stage

**Showed.** An edit was overwritten, and 200 saved chunks were bought again.

**Found by.** A model tester, on the disk.

**Cause.** The two trees were told apart only by inode numbers.

**Fix.** Unless both numbers match, the trees are compared with both receipts.

**Cost.** A `stat` of each entry, in that case only.

**Test.** `TestNoStepDestroysWhatAUserHasMade`.
