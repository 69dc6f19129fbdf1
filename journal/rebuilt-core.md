# A core that is correct without its fast path

2027-01-05. **Decision:** three packages carry the promises, and everything else only advises them. A slow
backstop that visits every peer replaces all the special cases that kept the old core live. This stands.

## The problem

The old core never gave a wrong byte, but whether it finished depended on nearly all of its 6,000 lines. Its way out
of a stall used the links, clocks and guesses that had caused the stall. An adversary with no honest core stopped it
with idle links, and a fleet that froze for 3.5 s in every 10 stopped with no liar at all. [adversary](adversary.md)
has those figures. Each earlier stall had been mended by one more rule.

## What was built

[docs/design/protocol.md](../docs/design/protocol.md) describes it. The plan had eight steps, each to land alone. It landed as one,
because moving the old code first would have meant porting depths, excuses, histories and quotas only to delete them.
The price is that no figure belongs to any one of those deletions. What we have is the old core against the first
build of the new one, simulated at 48 peers. Times are over the floor: the median of five seeds, and their range.

| Night | Rule | Old | New | Shares, old and new |
|---|---|--:|--:|--:|
| quiet | seal | 1.07 (1.07-1.08) | 1.07 (1.07-1.09) | 0.70, 0.74 |
| f dead | crash | 1.08 (1.07-1.11) | 1.07 (1.06-1.09) | 1.17, 1.17 |
| f dead | checksum | 1.08 (1.07-1.11) | 1.09 (1.08-1.11) | 1.25, 1.25 |
| f dead | quorum | 1.62 (1.59-1.64) | 1.64 (1.62-1.71) | 20.1, 20.1 |
| f dying | quorum | 1.48 (1.43-1.50) | **1.56 (1.50-1.64)** | 17.0, 17.1 |
| uneven links | crash | 1.35 (1.34-1.55) | 1.35 (1.34-1.60) | 0.82, 0.78 |
| stutter | crash | stuck | 1.71 (1.68-1.72) | 1.17 |
| stutter | quorum | stuck | 4.61 (4.61-4.66) | 20.3 |

Control traffic fell by up to a quarter. [bad-nights](bad-nights.md) has the tuning that followed.

## Where it differs from the design, and why

These were chosen by argument, and the alternative was not built.

- **Notes are numbered series.** The design kept notes named by their hash, with histories, recaps, backlogs and a ban on
  repeats. With a count for each signer, a link's state has a fixed size, a new link needs no history, and a batch that is
  over its quota simply waits. The cost: a liar can give two peers different batches under one number, and nothing proves that a lie.
- **Disputes ask neighbours, not signers.** One `Compare` names a hundred pieces and finds any other version that is *held*.
  Junk roots that nobody holds were the whole of the attack `bury`, and now cost ten bytes each. Calls to signers,
  their leases, and the ranking of disputes all went.
- **The backstop never opens a piece.** The design had a visitor compare leaves and read one chunk. Here it reads the disputed
  piece, as it must anyway for a quorum. That is a piece for each liar instead of a chunk, in a stall only, and keeps disk reads out of `poll`.
- **Only convicts count towards a quorum.** If those that a peer has merely seen lie counted too, it would stop signing for pieces that others still wait on.
- **A try has no number.** A host says whether its file has matched or is in its second try, which is all that a visitor needs.
- **The fast path's clock stands still in a pause,** instead of a rule for what to forget on waking. That alone ends `stutter` under the crash rule, with no visit.
- **Gains from peers and from the vault are judged apart.** In a small fleet a burst from the vault sets a mark that no link can match.
- There are no interfaces `Topology`, `Window` and `Picker`. Each would have had one implementation.

## What runs proved wrong

| Guess | What happened | Mend |
|---|---|---|
| Bytes that fail a spot check can be refused | 6 of 1,000 nights with no fast path were stuck. Honest peers held the forgery, so would not read it, and stayed debtors for ever | Even a known forgery fills a gap |
| A host can answer a poll with 1,024 roots at once | Those 22 to 35 kB still came after the visit had timed out. On a link of 2 kB/s each visit jammed the next: 2 of 42,000 nights | A visit starts at 2 kB, and doubles |
| The dialler enforces a visit's limit | In the simulator it did not, and a circle took minutes | `poll` does |
| With no liar allowed for, the quorum rule can stay as it is | Peers in a second try and in their first waited on each other: 4 of 9,800 nights with no fast path | The core runs such a job as a crash job |
| Reports of a wrong seal need no fast path | A peer with a short `--linger` can leave before anyone has polled it. We took this to be why a test hung once | Gossip passes them on again |
| Advice can read in a second try | The swarm brings nothing there, so it took that for a stall and spent all credit: 2.6 shares | The backstop does the whole try |
| A root that was sure stays so when its bytes rot | After a kill between a repair and its record, the old, wrong root refused the right bytes | Under the crash rule it is forgotten, until the sum has matched |
| A quorum confirms an own read | A peer whose read was damaged convicted the honest signers, and so made itself a quorum | It reads again whatever was contested |
| Replaying a pardon undoes the verdicts before it | On the way there those verdicts made the damaged read a quorum again, and the restarted peer blamed the fleet: 13 of 24 runs of one test | Pardoned verdicts are not replayed |
| A root with a voter may always replace one with none | A reviewer's liar signed junk for one piece after another. Each started the file's hash over, so no verdict came and the backstop slept | That waits for the first mismatch |
| `Compare` can be repeated freely | 141 kB a minute into a link of 4 kB/s | Each piece once a link, and again at gaps that double |
| One open question on each link is little | Seventeen openings at once filled a downlink of 2 kB/s, and a night did not end in its 15 minutes: 1 of 100,800. We first blamed the backstop, and changed it to no effect | After an answer that has queued, a link waits as long for each link that the peer has. That night takes 4 minutes |
| Rot comes before or after a copy is published | The checker took rot from just before for mete's own wrong byte, after a power cut in the repair: 2 of 120,000 nights. A second reader confirmed that from the traces | It excuses exactly the bytes that the simulator made, in that file |
| A peer starves when it gets an eighth of its best rate | Its best was a burst from the vault, so on slow links it read the whole dataset on credit | Only neighbours count |

The [exhaustive search](exhaustive-search.md) then found more, among them a way to complete with wrong bytes.

## Where it stands

At 8d36787, 100,800 new simulated nights as shipped kept every promise, and so did 10,080 with no fast path and 10,080 with a hostile one.
The sweep before it, at 7e2d87d, found the openings and the rot in the table above. [bad-nights.md](bad-nights.md) has the runs with real processes.

| Lines | All | Without comments and blanks | Aim |
|---|--:|--:|--:|
| `verify`, `budget` and `poll` | 2,775 | 2,173 | 2,200 at most |
| All of `protocol` | 7,510 | 5,893 | under 6,000 |

Counted as the aims were, with comments, **both are missed.** `ledger`, `quorum` and `order` add 1,409 more.

## Not mended

**A wrong checksum on very long links.** Seed 128180 has a wrong checksum, 12 silent liars of 39, round trips of six seconds and no patience.
After 45 minutes 19 honest peers have blamed the checksum, and eight have not. Each step of the level seems to cost circles of
visits, and a fruitful circle halves a limit that was only just enough. That is a guess: the night takes ten minutes to simulate.
It was right, and is [mended](bugs/long-links-delay-blame.md).

**Replayed farewells.** A second run of one version is the same job, so a liar can hand round the farewell that a late peer
signed in the first. We looked at three mends, and built none. A second round of farewells over everyone's fresh nonce leaves
a peer that lost its disk waiting for ever. A time in the farewell makes leaving depend on clocks. A chain of neighbours'
nonces can be spliced by a liar that reuses its own. A new seed for each run is the cure, and the README says so.

## The backstop's rules in detail

1. **Start.** Every 10 s the peer compares the bytes that the fast path gained, from peers and from
   the vault, with the best 10 s of each so far. If both are down to an eighth or less, the period
   is *lean* and the peer polls. Nothing resets this clock.
2. **Detect a trickle.** A steady trickle never looks lean. So a peer that has two minutes to go
   when a neighbour is done also polls for 10 s now and then, and continues while that brings more
   than the fast path. Those periods do not count as lean. Whatever its neighbours say, a peer does
   the same if it is not half done after 10, 20, 40 minutes and so on.
3. **Poll.** The peer visits the roster in rounds, in a secret order, with one connection for each
   visit. It names *all* the pieces that it lacks, and those for which it wants the host's vouch.
   The host says which of them it holds, whether or not it is done. The visitor fetches what
   `verify` would accept. From the second round on, if it still wants votes, it also asks for the
   host's done messages and pages of the endorsed list, and the time limit starts afresh for those.
   Then it hangs up.
4. **Pace.** Up to eight visits run at once, under one time limit that starts at 4 s.
   - The limit doubles after a round that changed nothing, or in which visits timed out and fewer
     than k-f completed. It also doubles after f+1 visits in a row (at least 8, at most 32) that connect and get nothing in
     time. A round that ends while the peer is reading a file back counts as a change.
   - After any other round it halves, but not below twice the time that it last took to reach k-f
     peers.
   - It resets when the fast path gains bytes from peers, but not when it reads from the vault.
   - A round that changed nothing is followed by a rest as long as the limit. If that round reached
     fewer than k-f peers and no visit timed out, more time would not help, so the limit stays and
     the rest is at most 30 s.
5. **Read.** From the third lean period on, whatever polling brings, the peer reads all that
   `budget` allows without credit. The level rises once those reads have ended and k-f peers have
   had nothing better since.
6. **Make room.** After five minutes in which visits connected but none gained anything or
   completed, the peer closes the swarm's links. It then opens and closes them in turn, for twice as
   long each time.

A host has one slot for each member and serves them in turn, so no visitor can crowd out another.
While the swarm is busy, all visitors together get a thirty-second of its peak rate, and up to an
eighth as it slackens. Even an idle host gives only 4 KiB a second to those who have asked for
everything twice in one visit. `ledger` keeps one vouched root for each piece, one bit for each
voucher, and for each key one **dissent** from a root that has not been refuted.
