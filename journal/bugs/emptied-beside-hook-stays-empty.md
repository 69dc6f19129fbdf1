# A tree that somebody emptied while a hook ran stayed empty

**Showed.** After `rm -r current/*` beside a hook that only reads, `current` stayed an empty folder, with no `failed` event.

**Found by.** A tester of [scrub-rebuys-consumed-file](scrub-rebuys-consumed-file.md), whose mend caused it.

**Cause.** The scrub left every emptied version to the agent's own look, which spares one that was emptied while the hook ran. So nobody restored it.

**Fix.** The scrub restores a tree that was emptied while the hook ran, every time. What is limited is the hook: after a failure, a repair does not start it again.

**Cost.** A tree that the hook itself empties is bought once more. The agent cannot tell who emptied it.
A hook that has failed for somebody else's damage waits for a restart or the next release, and the log says so.

**Tried.** No limit at all. A hook that empties the tree and fails runs again after each repair: 15 copies in ten seconds, with `--scrub 2s`.
Then a limit of one repair, which left a version empty if it had been repaired before. Then two tries for the hook, which bought a third copy where the test had allowed two.

**Test.** `TestTheScrubRestoresATreeThatWasEmptiedWhileAHookRan` and `TestWhatAFailingHookTakesIsRestoredAndTheHookIsNotRunAgain`, which fail without the fix.
A forerunner of the second failed once in 160 runs on a starved core. With delays put in, an older race gave the same failure: the scrub judged a piece again while it was being replaced,
and that verdict came after the repair. The scrub now passes over a piece that is already condemned.
