# `mete status` showed peers that had failed as working

**Showed.** Three peers printed `failed`, and the status said "Held 100%; 3 working". An agent between two tries was "silent". One that the vault had shut out was "done".

**Found by.** An outside test of 0790001.

**Cause.** A report had no field for a failure or for an agent's complaint, and an agent's port did not answer while no node ran.

**Fix.** The states `failed` and `postponed`, each with its reason and a metric, and the age of an agent's last good look. An idle agent answers, also before its first job.
A failed peer counts for nothing in "Held", and logs no more progress.

**Cost.** Three new fields in a report, which an older viewer ignores.

**Test.** `TestStatusShowsPeersThatHaveFailed`, `TestStatusShowsAnAgentBetweenItsTries`, `TestStatusShowsAnAgentWhoseSyncCannotBegin` and
`TestStatusShowsAnAgentThatTheVaultHasShutOut` fail on 0790001. Also `TestAFailureIsShownWhateverIsHeld`.
