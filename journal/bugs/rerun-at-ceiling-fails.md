# A rerun of a finished job failed once --max-reads was used up

**Showed.** A sealed job was done with exactly its 70 reads. Nothing changed, and six reruns each exited 1. A restarted agent served nobody. A release that kept every mtime and size was never fetched.

**Found by.** The outside check of the promises, in one fleet of 90. It came with the mend of [rerun-passes-max-reads](rerun-passes-max-reads.md).

**Cause.** Where a seal's ETag is only mtime and size, each run must read its trailer, and that read was held to what the finished night had left.

**Fix.** The check that a run begins with is no longer held to that. It is still counted, and data, idle checks and waits keep their limits. Runs that never get as far as their job share one ceiling.

**Cost.** Each such run passes the ceiling by the seal's footer, a chunk or two, unless it has `--trust-mtime`. That is the older bug again, and the lesser.
A tester found that at first it bought the whole trailer, whose hash is in the footer, and also passed the ceiling for a damaged seal with a strong ETag. `TestARerunAtTheCeilingReadsNoMoreOfTheSealThanShowsWhetherItIsNew` holds both.

No program avoids both. Take a night with no change, and one with new data and a new seal, all under the old ETags. Until a chunk is read, a peer that runs alone sees the same in both.
If it says done without a read, it is wrong in the second. If it fails or waits, it does not finish the second, which has a whole ceiling to spend. So it reads in both, at every run, and enough runs pass any ceiling.

**Tried.** On paper: a reserve, or a loan from the next night, only puts the failure off, and takes reads from a night that may need them. Other peers could make the check, but a rerun may find none.

**Test.** `TestARerunOfAFinishedJobAtItsCeilingSaysDone` and `TestAnAgentThatIsRestartedAtItsCeilingServes` fail without the fix. `TestRerunsThatNeverStartShareOneCeiling` has the bound.
