# A review of the core's arguments, after own reads became votes

A model tester who had not written [the change](one-read-one-vote.md) read `verify`, `ledger`, `budget`, `poll` and the import against the arguments in docs/design/protocol.md. It did not read `Ceiling`.
It found safety sound within one job, and finishing sound while no peer is misled and at most f have left. Neither was enough.

| Finding | What was done |
|---|---|
| An import drops the mark of an unconfirmed read | [Fixed](bugs/import-forgets-unproven-read.md) |
| Outvoted bytes stay settled on the disk | [Fixed](bugs/outvoted-read-fails-next-job.md) |
| A repair from a local copy is hidden from the core, and never published | It lies outside the core; see local-mend-never-published in [the list of bugs](bugs/README.md) |
| A follower's own read completed a quorum of ℓ members, though no declaration counts misled followers | Fixed: it needs ℓ+1 members. `TestAFollowersReadIsNoVote` shows it |
| ℓ liars that echo one member's flipped read make a false quorum for everyone | That is ℓ+1 faults. The design now says so |
| `--overdraft` waived the quorum at once, if an earlier round had found the fleet gone | It now needs a round that ends after the peer holds every piece. The waiver is stated as an exception to "no clock" |
| A straggler in a large fleet depends on gossip, which drops convicts | [Fixed](bugs/misled-peer-outlasts-large-fleet.md) |
| No read settles a dispute between two peers that are both sure | [Open](bugs/flip-strands-hashless-fleet.md), and only beyond the declaration |
| Where β > 1/3, liars alone can make a wholly late fleet read as under `--risk 0` | Kept. Such a peer sees the same when k-2f honest members began in time, and then it must read. `mete plan` now quotes that ceiling |
| Nobody records own reads where ℓ = 0 | [Fixed](bugs/no-liar-job-rebuys-own-reads.md) |
| A restart in a standoff drops the hashless pieces that came from peers | Kept. The peer cannot yet tell whether more lie than were declared, and it fetches them from peers again |
| The argument for finishing lacked the steps for own reads, late peers and departures | Rewritten |
