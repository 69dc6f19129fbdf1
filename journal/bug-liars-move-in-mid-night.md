# Liars who take their places while a peer is at work can forge its copy (open)

**Showed.** 64 peers under the quorum rule were killed just after they had begun under a fresh seed. They were started again when it was three
lives old, and the first 24 readers of one piece had been taken over meanwhile. All 40 honest peers said done with the forgery.

**Found by.** A tester of the core. It is what the mend of [known-readers-forge-copy](bug-known-readers-forge-copy.md) leaves.

**Cause.** A quorum of fewer votes than there are liars holds only if they do not choose their places. Every member works out every piece's readers
from the seed, so one liar can learn who they are. Only time stands in the attacker's way, and a night has no bound on its time.

**Fix.** None that keeps the bill. `--risk 0`, a checksum or a seal stops this attacker. A peer that resumes under a seed that has grown old now warns
of it. A new seed ends the exposure, and keeps what is saved.

**Test.** `TestLiarsWhoTakeTheirPlacesInMidNightSettleNothing` is expected to fail.

**Tried.** Letting the seed expire in mid-night. A peer that then reads for ℓ+1 votes pays three times the bill for a pause of six seconds, among 80.
One that does not read never finishes. Either way a clock would decide what a slow night costs, or whether it ends.

**Left.** There is no proof that it cannot be mended. Each peer could draw its places in secret, with a verifiable random function, and sign with keys that it erases after use. An attacker would then learn of a reader only when
it can no longer vote. That needs new keys on every roster, new claims, and a way to pass over dead readers without knowing who they are. It was not built.
