# With `TMOUT` in the environment, every long hook was ended

**Showed.** Where `/bin/sh` is bash and `TMOUT` is exported, as on hardened hosts, a hook got SIGTERM after so many seconds, for each release.

**Found by.** A tester of the agent. It came with [orphan-hook-runs-beside-next](orphan-hook-runs-beside-next.md).

**Cause.** bash takes `TMOUT` for the limit of `read`, and the guard took the end of its `read` for the agent's death.

**Fix.** The guard gets nothing of the environment but `PATH`. The hook gets all of it, as before.

**Cost.** None.

**Test.** `TestAShellsTimeoutEndsNoHook` fails without the fix.

**Since.** The guard is no longer a shell, so no `TMOUT` can reach it. `TestAShellsTimeoutEndsNoHook` went with the script; `TestAGuardPassesOnHowTheHookEnded` holds the new guard.
