# One 503 made a true dossier prove nothing

**Showed.** Against a vault that refused three requests in ten, `mete evidence check` said `NOT PROVED` of a true dossier in 3 runs of 20.

**Found by.** A tester of what operators do.

**Cause.** Its `HEAD` was sent once, and any error was a verdict.

**Fix.** It is repeated as the read is, and each wait is reported.

**Cost.** The command waits for a vault that is down.

**Test.** `TestABusyVaultAcquitsNobody`, which fails without the fix.
