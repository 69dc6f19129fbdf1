# An agent whose token was renewed while the marker was missing never synced again

**Showed.** The token lapsed during an upload. The agent was refused 80 times, logged nothing, and stayed on the old version.

**Found by.** An outside test of 0790001.

**Cause.** The watcher gave a refused page the same sum as a missing one, so 401 read as "still missing". Only a failed look read
the credentials again, and none was due.

**Fix.** A refusal has a sum of its own, so it brings on a look, which says why it fails. And a source that is denied reads its
credentials again; if they are new, the denial is one that may pass. That holds in mid-sync, and for `get`.

**Cost.** A read of the credentials file at each denial.

**Test.** `TestAnAgentWhoseTokenLapsesSaysSoAndTakesUpTheNext`, in which 0790001 says nothing, and
`TestRenewedCredentialsAreTakenUp`.
