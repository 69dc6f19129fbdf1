# The manual's hook failed from the second release on

**Showed.** `gunzip -k` said "has 1 other link", and `current` lost the unpacked file.

**Found by.** A model tester, on plain use.

**Cause.** Versions share unchanged files by hard links, and gzip passes over those.

**Fix.** The advice was wrong, so the manual now gives `gunzip -kf`, and says why.

**Cost.** None.

**Test.** `TestTheManualsHookUnpacksAFileThatVersionsShare` takes its command from the manual.
