# `release = 1.10` in a settings file copied the release 1.1

**Showed.** `get` exited with 0 and held 1.1. `as = 2.0` published a release named 2.

**Found by.** A model tester, at e4c7020e.

**Cause.** TOML keeps only a number's value, and mete printed that as the flag's text.

**Fix.** `checkSpelling` refuses a number for a flag that takes text, unless it is a whole number in its plainest form, whose spelling survives.

**Test.** `TestTextInASettingsFileKeepsItsSpellingOrIsRefused`.
