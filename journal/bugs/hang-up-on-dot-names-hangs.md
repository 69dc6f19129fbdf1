# A server that hung up on names with a dot was asked for ever

**Showed.** nginx had `location ~ /\. { return 444; }`. `get` asked for the seal without end, as in 0790001, and so did `mete seal --from` for a hidden file behind a link. With 400 for that file, `mete seal` failed in spite of `--skip-denied-links`.

**Found by.** A tester of the vault's clients, and for `get` a developer who followed that up.

**Cause.** A hang-up always counted as a fault that may pass, and only 401, 403 and 407 as a denial.

**Fix.** `--skip-denied-links` takes any lasting refusal for a denial. Under that flag or `--skip-unfit-seal`, so is a hang-up on a `HEAD` for a name with a dot, if it [keeps coming](dead-backend-passes-for-444.md) while the tree's top is answered.

**Cost.** The flag. Without it mete still waits, and each warning names it: a vault that is failing hangs up too, and to go on would lose what the seal adds.

**Test.** `TestADenialOfAnyKindBehindALinkCanBeSkipped` and `TestATreeIsSyncedThoughItsServerHangsUpOnNamesWithADot`, which fail without the fix.
