# A finished get that was run again never exited, if its fleet had joined mirrors

**Showed.** Four members with checksums read two mirrors with other mtimes, finished and left. One ran the same command again, said `done`, and stayed for the others, as "not known to have finished".

**Found by.** A model tester. e4c7020e has it under the crash rule.

**Cause.** The farewells were signed for the united job. Every run begins in the ordinary job of its own mirror, which knew nothing of them.

**Fix.** A member that has finished a united job keeps a note of whom it stays for, and who has finished. A later run takes those waits over if it has the same roster and ordinary job, and the copy is still there.
So the rule for a new roster applies: a member that had finished is waited for only if it answers within 30 s, and one that had not is waited for without end.

To resume the united job instead would bring back [united-minority-never-rejoins](mirrors-mtimes-split-fleet.md).

**Left.** The note is written each second and at the end, so a kill can lose the last second's news. If the others leave in that very second, the rerun still stays. So does the rerun of a copy that e4c7020e finished, which has no note.

**Test.** `TestAMemberOfAUnitedFleetThatHasLeftExitsWhenItIsRunAgain` and `TestAMemberThatFinishedAUnitedJobStaysForOneThatNeverDid`. Both fail without the fix.
