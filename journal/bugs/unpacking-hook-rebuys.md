# A hook that unpacked the data in place had it bought again

**Showed.** With `--hook 'gunzip -f "$1"/*.gz'` an agent bought two copies a night. If the hook then failed, it bought one after another.

**Found by.** A tester of [agent-misses-lost-folder](agent-misses-lost-folder.md), whose mend caused it.

**Cause.** A version counted as emptied once the dataset's files were gone, whoever had taken them. Each fetch ended in a switch, which ran a failed hook again.

**Fix.** A version is emptied only if no visible name is left in it, and it did not become so while the hook ran.

**Cost.** A version that keeps its empty folders, or that somebody empties while the hook runs, is not fetched again until the scrub comes to it. Remove its folder, or restart the agent.

**Tried.** On paper, never running a failed hook twice for a version. One that failed because the version was deleted under it would then not run on the new copy.

**Test.** `TestWhatAHookUnpacksOrTakesAwayIsNotBoughtAgain` fails without the fix.
