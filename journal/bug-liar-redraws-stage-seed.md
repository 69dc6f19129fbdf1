# One lying host could have `stage` draw 36 seeds

**Found by** a model, as second reader of [paced-upload-fails-stage](bug-paced-upload-fails-stage.md). No release has it.

**How it showed.** In a script of reports to the coordinator, not on real hosts. Under `--checksums URL`, a host that
said in each round that the data had changed got 36 seeds for one version. Each seed makes a job with its own `--risk`.
With a host absent each round also had a new roster, and so a new ceiling for the bill.

**Cause.** One host's word began a round, and that fix raised the limit from 3 rounds to 36.

**Fix.** Where hosts may lie, each draw after the third needs one more version of the data, which more hosts have
reported than may lie. Under a seal the version stays while its files arrive, so those rounds repeat the last seed
and roster, and with them the job.

**Cost.** A liar still gets three draws, as it always has. Under `--seal URL` it can interrupt the others 35 times
before it is failed. Under checksums, an upload can still fail hosts if more than two of its rounds show no new version to enough of them.

**Test.** `TestALiarGetsNoNewSeedsOutOfAnUploadThatOnlyItSees`.
