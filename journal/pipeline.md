# The data path has a package of its own

**Problem.** `node` had five jobs in 4,426 lines, and its disk and vault code reached into the node's fields and took its lock. Work on buffers, direct I/O
or an earlier last pass would have met work on leaving and on sources in the same files.

**Decision.** `event` has what is reported, `depot` the job's record, `resolve` the way from a listing to a job, and `pipeline` all blocking work but the network.
`node` declares what it needs as `Pieces` and `Reads`, and the pipeline calls back only through `pipeline.Host`. No behaviour changed, and nothing was timed.

**Options.**

- *Leave the vault's reads in `node`.* That was the first plan. But reads wait for a lagging sync, a sync holds back pieces whose request is unanswered, and
  publishing waits for those answers. All three would have crossed the interface, and reused read buffers would have needed changes in both packages.
- *`Put` with a callback, and data lent until it is called.* The core already hears of a write by `step.Stored`, so a callback would be a second way to say so. A link reuses its buffer when
  its handler returns, so data is lent only for the call. Direct writes must copy into an aligned slot anyway, and can then return before the write.
- *A smaller `Config`.* Two fields went to `mesh.Host`. Every other has a caller, so they are only grouped: `Handover` is what earlier jobs leave, and `TestHooks` what tests replace.

**Left.** The node still hashes a peer's piece on the link's goroutine (`step.Receive`), and the delta encoder reads from the depot, not through `Pieces`. Moving that hash to
workers will touch `node/links.go`. `Pieces` has sixteen methods, where six were planned: a sync's report and the scrub came along with the pieces.

**Tests.** None was deleted or renamed. Those of requests, spot checks, hashers and a lagging sync moved to `pipeline`, where a fake `Host` stands in for the node.
