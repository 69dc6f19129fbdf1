# An idle agent's checks of the seal used up --max-reads

**Showed.** An agent idled on a sealed tree behind nginx, and then refused every new release, also after a restart: "the seal's trailer would
take this peer past its 30 reads". Each `get` of the unchanged tree added one to `reads`. And a peer that was at its ceiling took a
release that only removed files for the same data, so it could not read that one's seal.

**Found by.** A tester of the handover, and one of the vault's clients (as idle-agent-spends-max-reads). 0790001 did not have it.

**Cause.** Three places each had their own idea of where a count ends. The tab, which holds a seal's reads until there is a job, had none:
only a new job emptied it, and a new job needs a trailer.

**Fix.** `node/night.go` says what one count covers, and the seal's reads, the handover and guests all go by that and by one test of
"the same data". A tab names its data, and counts for no other. A check between nights that finds nothing new is taken off it again.
An agent's finished version passes its count only to the job that follows it, not to one that comes when the vault goes back.

**Cost.** Those checks are billed, but are in no count: at most 24 trailers a day for an idle agent at the usual pace, and one for each `get`.
A peer that is done can't tell a late seal from the next night's before it has read it, so that read is not held to what its night spent.
The same job, run again to repair its copy, still goes on with its count, as in 0790001: nothing tells that from a restart.

**Later.** To leave the checks out [broke the ceiling](rerun-passes-max-reads.md). They are now in the count of the night that they follow, and still in no later one.

**Test.** `TestAnIdleAgentKeepsToItsCeilingAndTakesTheNextRelease` (which replaced one of the checks being in no count), `TestWhatWasReadOfAnEarlierReleasesSealIsNotHeldAgainstTheNext`,
`TestAReleaseThatOnlyRemovesAFileBeginsANewCount` and `TestDataThatComesBackDoesNotBringItsOldCount`. Each failed before the fix.
