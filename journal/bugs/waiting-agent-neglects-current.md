# An agent with no job neglected the version in use

**Showed.** After a restart during an upload, a hook that had been cut short did not run, and a removed link stayed away.

**Found by.** A model tester, on agents over many releases.

**Cause.** Only a finished job made the hook due, or watched the link.

**Fix.** `lookAfterCurrent` does both while no job is done, once the version has been checked against its record. A first try ran the hook at every start, which held up that of a new version. It now runs only once a sync has failed or been put off.

**Cost.** One read of the version. It is still neither served nor scrubbed until a job begins.

**Test.** `TestAHookThatWasCutShortRunsAgainDuringAnUpload` and `TestAnAgentPutsBackItsLinkWhileTheVaultIsDown`.
