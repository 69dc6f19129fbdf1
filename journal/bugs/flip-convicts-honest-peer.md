# A peer that signed a damaged read counted as a liar

**Showed.** Ten honest peers with a checksum. One bit flipped in one peer's read of a piece, and the other nine convicted it. With one liar declared
and a flip at each of two peers, none of the ten finished, also on a second run. No wrong copy was published.

**Found by.** A tester of the core.

**Cause.** A peer signed a piece on one read, long before its file's sum could be tried, and nobody can tell a signed flip from a lie.
Each such convict uses up one of the declared liars. By argument, one flip and all the declared liars could then win a quorum on a
file with no hash, in a tree that has both kinds.

**Fix.** Wherever anything is read twice, so is every piece that will be signed (`job.Unguarded`). By default that is over plain HTTP from another
machine. A file of one piece is spared, as its reader tries the sum first; so is a job with no liar, whose second try convicts nobody.

**Cost.** Where peers may lie, a checksum no longer spares the second read: over plain HTTP that bill doubles. `mete plan` prints both prices.
HTTPS or a seal spares it.

**Test.** `TestAFlippedBitIsNeverSignedWhereReadsAreDistrusted`; with the fix taken out an honest peer is convicted. The tester's two fleets
now finish, ten of ten, with no convict.

**Left.** Where reads are trusted (HTTPS, loopback, `--read-twice never`), one that is damaged all the same still counts as a lie. A signature must
stand, or a liar could take its own back. `--read-twice always` covers that. `TestAReaderOfAFlippedBitIsNotTakenForALiar` shows it, and is expected to fail.

No rule for convictions can mend that. Take a night in which an honest peer reads a flipped bit and signs it, and one in which a liar signs the same bytes, and then does just what
the honest one would. Every other peer sees the same in both. So a pardon for one, be it only for a single bit or a first offence, pardons the other, and a single bit is all that a forger needs.
Only the signer can tell, before it signs, and only by a second read. To make that the default doubles the bill of every such fleet over HTTPS, where the way itself damages nothing; it [was tried](unsummed-flip-spreads.md), and broke other promises.
A fleet that fears flips at the vault or in memory can instead declare one more liar for each.

**Since then.** Such a convict now finishes with an exact copy, with or without a checksum, because [the fleet outvotes its read](../one-read-one-vote.md). `TestNoSingleReadOutweighsTheFleet` shows that. Only the conviction is left, as an open issue.

**Last.** The misled peer itself reported honest peers as liars. A conviction now reaches the events, the log and the status only once a trusted checksum, or else a quorum, has upheld it.
The simulator no longer excuses a false report by a peer that has misread. The conviction of the misled peer by the others cannot be mended, and is listed as a limit.

Dossiers were at first held back too. Then a sync that failed or was stopped left nothing against a real liar, and the outside check forged-dossier-frames-honest-peer could not tell.
A dossier is only a claim, which `mete evidence check` judges, so it is filed at once again (`step.Accuse`). `TestAnAccusationIsFiledButNotReported` and `TestASmallFleetDoesNotWaitForASlowConvict` show that.
That check then held in three runs of four, and could not tell in the other. It plays 15 nights, and needs one in which the liar convicts somebody before it is shut out. That was so in 8 nights of 100, and in 11 of 100 on e4c7020e.

Reporting a conviction as soon as one other member's signed read agrees was considered, and not built. Two members behind one stale cache agree, and would both name honest peers.
So with checksums the event still waits for the match. Late reports also uncovered [a long wait for a slow convict](one-flip-strands-whole-fleet.md).
