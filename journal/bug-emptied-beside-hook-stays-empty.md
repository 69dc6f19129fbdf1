# A tree that somebody emptied while a hook ran stayed empty

**Showed.** After `rm -r current/*` beside a hook that only reads, `current` stayed an empty folder, with no `failed` event.

**Found by.** A tester of [scrub-rebuys-consumed-file](bug-scrub-rebuys-consumed-file.md), whose mend caused it.

**Cause.** The scrub left every emptied version to the agent's own look, which spares one that was emptied while the hook ran. So nobody restored it.

**Fix.** The scrub restores a tree that was emptied while the hook ran, unless this run has repaired that version before.

**Cost.** A tree that the hook itself empties is bought once more. The agent cannot tell who emptied it.

**Left.** If the version was repaired before, and is then emptied beside a hook, it stays so until a restart or the next release. The end of the second test below shows that, and is expected to fail.

**Tried.** Restoring it every time. A hook that empties the tree and fails runs again after each repair: 15 copies in ten seconds, with `--scrub 2s`.

**Test.** `TestTheScrubRestoresATreeThatWasEmptiedWhileAHookRan` fails without the fix, and `TestATreeThatAFailingHookEmptiesIsRestoredOnlyOnce` without its limit.
The second failed once in 160 runs on a starved core. With delays put in, an older race gave the same failure: the scrub judged a piece again while it was being replaced,
and that verdict came after the repair. The scrub now passes over a piece that is already condemned.
