# `mete seal` wrote its seal over a file that was no seal

**Showed.** With ".seal" left off `--out`, the publisher's only original was replaced by 10 kB, with status 0. So was a finished copy, where `METE_OUT` was set for `get`.

**Found by.** A tester of operations.

**Cause.** It never looked at what was there.

**Fix.** Before any read, it refuses an `--out` that exists, unless that is empty or has a seal's footer.

**Cost.** A seal that was cut short must be removed by hand.

**Test.** `seal-out.txtar`, which `TestScripts` runs, fails without the fix.
