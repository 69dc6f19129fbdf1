# Liars who take their places while a peer is at work can forge its copy (open)

**Showed.** 64 peers under the quorum rule were killed just after they had begun under a fresh seed. They were started again when it was three
lives old, and the first 24 readers of one piece had been taken over meanwhile. All 40 honest peers said done with the forgery.

**Found by.** A tester of the core. It is what the mend of [known-readers-forge-copy](known-readers-forge-copy.md) leaves.

**Cause.** A quorum of fewer votes than there are liars holds only if they do not choose their places. Every member works out every piece's readers
from the seed, so one liar can learn who they are. Only time stands in the attacker's way, and a night has no bound on its time.

**Fix, in part.** A peer that is restarted under a seed that has grown old first hears the votes of k-f members. It then takes a small quorum only where no unexposed member disagrees (`verify/seed.go`).
So liars cannot forge, for a late resumer, a piece that one honest member it reaches already has. That costs such a peer a round of visits before it reads, and no reads beyond the ceiling.

Where no honest peer has the piece yet, as in the case above, no fix keeps the bill. `--risk 0`, a checksum or a seal stops this attacker. The peers warn, and a new seed ends the exposure and keeps what is saved.

**Test.** `TestAPeerThatResumesLateHearsItsFleetBeforeItTakesASmallQuorum` and `TestPeersThatResumeUnderAnOldSeedFinishWithinTheCeiling`. `TestLiarsWhoTakeTheirPlacesInMidNightSettleNothing` shows the rest, and is expected to fail.

**Tried.** Letting the seed expire in mid-night. A peer that then reads for ℓ+1 votes pays three times the bill for a pause of six seconds, among 80.
One that does not read never finishes. Either way a clock would decide what a slow night costs, or whether it ends.

**No protocol mends it against an attacker who sees who reads what,** as on the way to a plain HTTP vault, or in its log. Take a night with no fault, on which the vault holds X′ and some chunk has at most ℓ readers.
Now let the vault hold X, which differs in that chunk alone. The attacker takes over each machine as it asks for that chunk, and has it go on as if it had got X′. That takes at most ℓ machines, and all the others
see the first night to the bit. So they say done with X′. No secret draw and no erased key helps, since each machine is taken before it signs. So every chunk needs ℓ+1 readers, and that is `--risk 0`.

**Left.** For an attacker who sees only what peers send each other there is no such proof. We worked out three designs on paper, for 300 liars of 800 and 16,000 pieces, and built none:

- Each peer draws its places in secret, with a verifiable random function. Independent draws need 71 votes, so a quiet night costs 45 shares, where it now costs some 20. And it is not enough:
  a vote shows its reader, so the attacker holds the votes up, takes over their signers, and signs again.
- The same, with keys that are erased after use. That stops it, but only if no old key can be had from the disk or a backup. It needs new keys on every roster.
- A secret draw for each root, so that a reader of the true one has no say on another. Liars can then try out forgeries offline. To stand 2⁶⁴ tries takes 148 votes, or 93 shares, which is half of what `--risk 0` costs.
