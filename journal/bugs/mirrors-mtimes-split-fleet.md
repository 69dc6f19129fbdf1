# Mirrors whose mtimes differ split a fleet that has checksums

**Found by** a model tester, on a public report against another downloader.

**How it showed.** Two nginx mirrors had the same bytes under different mtimes. Their readers had the same
`--checksums`, but two jobs. Each bought a share and waited.

**Cause.** A job's name covers each file's ETag, even where a hash names its bytes.

**What failed.** We left the ETag of a hashed file out of the name. That mended this case, and broke a
commoner one. With one peer of four on a mirror that still had the last release, at the same size, its pieces reached
the others, and they failed with "the checksum is wrong". With the ETag in the name, those three finish. Where peers may
lie, such a reader would also have signed for wrong bytes.

A mirror that is behind and one that has other mtimes give the same answers to all that is not billed. So a fleet would
have to join first and part after a mismatch, and [an earlier design that renamed a job in
mid-sync](early-checksums-stick.md) caused four new bugs.

**First fix.** A job's name keeps its ETags until they leave every peer waiting. A stalled `get` finds that by one circle of visits: more than f
members are in its job, more than f hang up on it, and it has met a job that differs only in its files' versions. It then moves, with all
that it has saved, to a job whose name has no versions. Any stalled or finished node that meets that job follows. Each read is still
held to its own mirror's ETag, and the hashes judge every byte.

A model tester found four regressions in the first forms of this, which are mended:

- **united-copy-spreads-old-bytes.** A member whose mirror had moved on took the old bytes from the fleet, and recorded them under its new ETag. A later
  sync with no hash spread them to every peer. Such a copy is now marked, and so is each that inherits from it. Its files pass on only to a job that
  has their hashes (`TestAUnitedCopyIsNotBelievedWithoutItsHash`), so to leave those out costs one more copy, however many releases later.
  That is the open bug united-copy-is-rebought (`TestLeavingOutTheHashesOfAUnitedCopyCostsNoReads`).
- **united-minority-never-rejoins.** A rerun began in the united job, though the mirrors had come to agree and the rest had left it. Every run now
  begins in the ordinary job. A peer that finished this data in the united one returns there once it meets a member with other versions
  (`TestAUnitedFleetPartsNoPeerOnceItsMirrorsAgree`).
- **last-nights-union-strands-peer.** An early peer took last night's united job for its own, since only sizes described it. The hashes now do too
  (`TestAJobIsUnitedOnlyWithItsOwnHashes`).
- **wiped-peer-holds-united-fleet.** A wiped peer finished in the ordinary job, and so never followed the rest (`TestAWipedPeerHoldsNoUnitedFleet`).

It needs `--faults crash`, since liars could force the move, and a lagging mirror's readers would be convicted.

**Costs.** The move comes after about 20 seconds of waiting, and each part has read its own shares by then: in one run each, 6 peers read 1.4 copies and 42 read 1.3. If a
mirror that more than f members read is behind, at the same sizes, all now fail the hash, where before all waited. A rerun finishes once it has caught up.

That left out a mirror with at most f readers, four small mirrors, agents, fleets with no roster, and a release so small that each part finished it alone.

**Second fix.** The count of who is inside and outside the job was there only to keep a lagging mirror out. The united job now withstands such a mirror instead: in a second try, a node takes the word only of readers
of its own mirror, or of a node whose copy has matched. The lagging readers count as crashed, and the others finish. A node whose second try stalls for 30 s takes anybody's word, as before.

So the move needs no care, and one rule replaces the count and the memory of having been united. A node moves when it meets the united job. It also moves if it has met the same hashes under other ETags,
and has too few members to finish, or is a finished `get`. A greeting names its united job, so that other hashes prompt no move.

**Weighed.** Deleting the united job would have left every such fleet waiting for `--ignore-etags`. Always leaving the ETags out of the name would have tied every hashed copy to its hash, so that
any fleet which drops `--checksums` reads its copy again. Moving at the first meeting would have united a fleet of agents each time that a file is touched.

**Cost.** A mirror that is behind, at the same sizes, can now cost the fleet a second read of those files. Its own readers may fail the hash, where they used to wait.

**Third fix,** where peers may lie. The united job accuses nobody, since a signer's mirror may be behind. Inside the core such a reader is a misled peer, which the fleet outvotes and which still gets an exact copy.
The care went into who may start the move, since a greeting can be a lie.

| Rule for the move | Why not |
|---|---|
| The crash rule: follow any node that has moved | One liar could have every conviction hidden, or draw a straggler away from the members that hold its done messages. |
| Always name the job by its hashes, with the mirror in each claim | A liar would name a mirror of its own, and never be convicted. Every hashed copy would be tied to its hash. |
| Move when stalled, and more than ℓ members are elsewhere | If `--liars` is below `--beta`, a lagging mirror with between ℓ and f readers could draw early members away, and outvote a fleet that used to finish without it. |
| Move when stalled, and more than f are elsewhere; or when finished, and only such members are owed | Chosen. With at most f readers elsewhere, the rest finish first and then move to serve them. |

A finished member of a fleet of 60 had not greeted all its partners, and so never learnt that they were elsewhere. It now calls them.
That fleet also showed an older bug, under the crash rule too. Each mirror's job had its own ring of partners, so a member left without a word to one that then waited for it in the united job. All those jobs now have one ring.

**Costs.** Real liars are not reported in a united job. In one run each, fleets of 4 to 60 read 1.5 to 4.2 copies. If more than ℓ members of a united job read a mirror that is behind, nodes fail or wait, where all used to wait; a rerun finishes once it has caught up.
A liar can have a finished agent move once in each release, which ties that copy to its hashes. The readers of a small mirror wait while a partner of the finished members is down, and all wait if at most f are elsewhere and the rest are too few. That is the open bug [one-absent-member-strands-mirrors](one-absent-member-strands-mirrors.md).

With no hashes the case is [a limit](../limits-audited.md), and so is united-copy-is-rebought.

**Tests,** in internal/fleettest: `TestAnyFleetFinishesOnMirrorsWithOtherMtimes` has the new cases, and `TestAMirrorThatIsBehindFailsNoReaderOfAnotherInTheUnitedJob` fails without the rule for second tries.
`TestMirrorsWithOtherMtimesShareAJob` asked that the first job of each peer be the same. `TestAHashJoinsMirrorsWithOtherMtimes` replaces it: every peer must finish and exit, with liars or without.
The third fix also has `TestAHashJoinsMirrorsAmongLiarsAndConvictsNoReader`, `TestNoMoreMembersThanMayLieMoveNoPeerThatIsStillNeeded`, and `TestReadersOfAllMirrorsHaveTheSamePartners` in internal/job.
