# `--tolerate` covered the only agent of a mirror

**Showed.** With one agent on a mirror that had a newer version, `--wait --tolerate 1` succeeded on the old one.

**Found by.** A model tester.

**Cause.** The rule for mirrors was deleted when every agent came to check the vault for itself.

**Fix.** Each mirror that an answering agent reads needs an agent that has checked it and found the fleet's version. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestNoToleranceCoversAWholeMirror`, and `TestWaitHasEachMirrorChecked`.
