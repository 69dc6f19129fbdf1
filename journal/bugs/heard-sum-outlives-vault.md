# A wrong sum that a peer had heard failed it for ever

**Showed.** One peer's host sent a stale `Content-MD5`, and the others heard it and failed too. Once the header was removed or corrected,
the first finished. The others failed on every run, by a sum that no host gave any more.

**Found by.** A tester of the fix for [unchecked-peer-keeps-flip](unchecked-peer-keeps-flip.md), which caused it.

**Cause.** A heard sum was kept for as long as the file's version stayed, and a weak sum is no part of the version.

**Fix.** A peer strikes a sum from its note as soon as a file fails it, and puts it back if the file matches after all. Whoever still sees one tells it
again. The sum may have been right, so a run that does not see it first drops the file's pieces (`dropUnjudged`). Heard sums are still told on:
the pieces that rely on them travel on too.

**Cost.** Such a peer fetches the file again in its next run, also if it was only stopped in a second try that would have succeeded.

**Tried.** At first a sum was struck only as a failed run ended. A fleet that was stopped at its first failure then kept telling the sum back, run after run.
`TestASumThatWasSeenToFailDoesNotOutliveAKilledRun` fails with that.

**Left.** A peer that is stopped before it has the whole file keeps the sum, and so one more run fails. That is the known issue stopped-run-passes-sum-back, and
`TestAWrongSumDoesNotOutliveAStoppedRun` is expected to fail. Such a peer cannot tell a wrong sum that was taken back from a right one that is now hidden. To
forget it unseen [keeps a flipped bit](vanished-sum-keeps-flip.md), and to drop its pieces too pays again for saved ones, at each restart of a peer whose host hides sums.
We built the third way, to begin again by itself after the failure. That test then passed, and `TestARightSumThatIsHiddenAfterAStopStillFailsTheRun` said done with a damaged copy.
No rule passes both: in each the peer has noted a sum that it is no longer shown, and reads bytes that fail it, alike every time. So it fails once, and says why.

The failure now says that the sum came from an earlier run or another peer, and that the next run goes without it (`TestAFailureByARememberedSumSaysToRunAgain`).

**Not built.** Weak sums could be part of the job's name, so that nobody remembers or tells them. Or a sum could be kept only while some saved piece relies on it.
Either passes the first test by forgetting the sum, and so, by the argument above, says done with a damaged copy in the second. That trades one safe stop for a wrong copy.

**Test.** `TestAHeardSumThatHasFailedDoesNotOutliveTheVaultsFault`. With the sum kept, "removed" and "corrected" fail. With the pieces kept,
"was right" fails.
