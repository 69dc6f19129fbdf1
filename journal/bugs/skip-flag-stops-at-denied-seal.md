# `--skip-unfit-seal` did not get past a denied seal on a later night

**Showed.** Once a seal had given the copy hidden files, links or modes, a run that could not read the next failed in spite of the flag. A fresh peer with the same command went on.

**Found by.** A tester.

**Cause.** The check of [denied-seal-drops-hidden](denied-seal-drops-hidden.md) is older than the flag, and did not ask for it.

**Fix.** With the flag the peer still asks three times, so that a refusal that passes takes nothing away. Then it goes on, and warns of what the copy loses. The refusal names the flag.

**Cost.** With the flag, hidden files, links and modes leave the copy while the seal is denied, as its help says. Each look then lists the tree three times.

**Test.** `TestSkipUnfitSealGetsPastADeniedSealOnALaterNight`, which fails without the fix.
