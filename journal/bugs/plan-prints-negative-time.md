# `mete plan` gave a negative time for a night of centuries

**Showed.** With `--size 40GB --vault-rate 0.0000001`, each night took "at least" `-2562047h47m16s`. The JSON was right.

**Found by.** A tester of the operator's tools.

**Cause.** A `time.Duration` holds 292 years.

**Fix.** The table says a million hours at most.

**Cost.** None.

**Test.** `TestANightOfCenturiesTakesNoNegativeTime` fails without the fix.
