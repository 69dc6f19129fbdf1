# One lying host could have `stage` draw 36 seeds

**Found by** a model, as second reader of [paced-upload-fails-stage](paced-upload-fails-stage.md). No release has it.

**How it showed.** In a script of reports to the coordinator, not on real hosts. Under `--checksums URL`, a host that
said in each round that the data had changed got 36 seeds for one version. Each seed makes a job with its own `--risk`.
With a host absent each round also had a new roster, and so a new ceiling for the bill.

**Cause.** One host's word began a round, and that fix raised the limit from 3 rounds to 36.

**Fix.** Where hosts may lie, the round after a split repeats the seed and the roster. Only if more hosts than may lie
then find a new job, and half of `--seed-life` has passed, is another drawn.

The first fix allowed three draws, and one more for each version that enough hosts had found. That left a liar three seeds,
and [failed honest uploads](steady-upload-fails-stage.md).

**Cost.** A late host no longer gets its seat at a split, but only once the others are done or stalled.

**A host that comes back** needs a new roster, and may bring a new key, which it must not choose with the seed in
hand. So it gets a new seed, unless that would interrupt hosts at work. Under the old one it could pick its pieces, and to refuse
it would strand an honest host that has lost its disk. That let a liar run `--risk` any number of times (returning-liar-redraws-stage-seed).

The seeds now share the risk: the nth has 1/(n(n+1)) of it, which adds up to less than all. Halving it each time would make the quorum grow
linearly with the liar's returns, where this makes it grow with their logarithm. Equal parts would need a last seed. The number of the draw is a field of its own, and
the declared risk stays as it is. Had we lowered that instead, each round would have distrusted what the rounds before had settled.

**Tests.** `TestALiarGetsNoNewSeedsOutOfAnUploadThatOnlyItSees` and `TestAllTheSeedsThatAReturningLiarGetsShareOneRisk`.
