# Under `--seal`, an idle agent does not learn that a file has been closed at the vault

**Showed.** A file that is closed at a path or at `mete vault` stays open in `current` until the agent's next sync or restart.

**Found by.** A model, from reading the code.

**Cause.** The modes are asked for only before a copy is put in place. An idle check under a seal lists nothing.

**Open.** Only a listing shows such a change, and one for each check and node is the load that `--seal` is meant to spare the vault.

**Test.** `TestAnIdleAgentClosesAFileThatIsClosedAfterSealing` in internal/fleettest/nightly is expected to fail.
