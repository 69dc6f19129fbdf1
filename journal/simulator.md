# The simulator, and what it found

`internal/sim` runs the shipped core, depot and store in one goroutine and in virtual time.
`mete-lab sim --count N` sweeps seeds, and `mete-lab sim --seed N --trace` replays one.

## Decisions

**What is shared with the node.** Keeping parts of pieces and spot checks, and deciding what may be
called saved, lived in `node`, among goroutines. A copy in the simulator would have checked the copy.
They moved to `internal/depot`, which has no clock, and both use it.

**Real signatures, one verdict.** Every peer checks every batch, at 50 µs each. The fleet shares a table
of verdicts keyed by key, message and signature together, so a bad signature still fails everywhere.

**Small fleets, many seeds.** A drawn night has 1 to 41 peers and takes about 60 ms of processor, so
100,000 take under two processor-hours. At 30 peers it is 0.5 s, at 48 1.8 s, and at 100 about 8 s.
The price is that small fleets are nearly cliques and their gates are wide. `--peers` covers the first,
and hand-written nights with 64 chunks to a peer the second.

**The bound on reads** is checked at every read, not at the end: credit, plus the peer's places in the
ranks that its own progress has opened. A total alone would let a cut-off peer read most of the data.
Under the checksum rule it is summed over depths, which is loose.

**Regression tests spell out their night, and do not name a seed.** What a seed does changes with any change to the core. Even
one such written-out night stopped catching its bug within minutes, when a second fix covered the same ground. So `TestMutants` also undoes fixes, and expects their tests to fail.

## Bugs

In the order found. Counts are from the sweep that first showed each.

| What went wrong | How it showed | Fix |
|---|---|---|
| A read or spot check that was waiting on the vault was billed after its piece had been saved | 15 of 300 seeds | Reads are called off once a piece is settled and held; a new effect does it for chunks |
| One peer's disk rots, its checksum fails, and it waits for second claims from peers that have matched and sign no more | 23 checksum seeds of 6,000 were stuck; four were examined, and all four were this | A stalled peer reads the file back, whatever it still lacks |
| The disk was ruled out once for each depth, so a second rot was blamed on the checksum | 1 of 6,000 | Once for each mismatch |
| Trickling neighbours held every request, and honest peers abroad were never asked | 4 seal seeds of 6,000; two were examined | `rescue.go`: a stalled peer asks any idle link for what it lacks |
| With its receipt cut short, the store refused its own published tree | 5 of 6,000 | A damaged receipt is taken to list this dataset's names |
| A peer back from a partition spent its credit (32 chunks, a third of a share) while neighbours offered everything | written-out night | No credit for half a patience after rejoining, and offers count unless it is starving now |
| A neighbour that withdraws and renews each offer every 2.5 s stayed reliable, and held a piece up for ever | suspected from the code; the new behaviour `tease` then stuck 24 of 300 nights | After a refusal, a peer must deliver before it is relied on |
| The gate counted pieces that could not be pulled for want of a page of the seal, and so stayed shut to the reader of that page | 3 of 6,000, all with patience 0 | The seal's table has its own gate |
| A trickler that was the only link ever tried set the standard for a fast link: 3.5 minutes for five peers | the list of slowest seeds | An untried link may always rescue |
| A late peer under the quorum rule, and a waking one, read before they had heard what the others held | written-out nights, after a change to how notes are offered | Both wait for the answer |
| A read-back went on after the hash had matched, and held up `done` | 2 of 4,034 with a very slow disk | It is called off |

Three more came from reading the code. No drawn night has shown them:

- A peer checks only a few of the pieces that others say do not match the seal. Four false reports used that up, so it ignored the true one and never learnt that the
  seal was wrong. A written-out night shows it. As many again are now kept for the last pieces.
- A peer that has gone deeper than the rest counts second claims as lacking, so its gate can be shut to
  a piece that the rest are waiting for. 4,034 nights aimed at this did not hit it; a test of one
  core does. In a long stall it now heeds the shallower gates too, and excuses no reader on a guess.
- Notes dropped over a quota, a full backlog or a late answer were never offered again on that link.
  A stalled peer now closes such a link.

## Where the checker was wrong

- It counted a dispute read that a kill had erased before it was durable. It now forgets those, and only those.
- It demanded that a peer learn that the fleet is done, though the others had left while it was down.
  That is now demanded wherever peers stay, and where they leave only on nights without faults.
  Such a peer has its copy, and serves until it is told to stop.
- It spoilt a checksum by hashing the data with one bit flipped. In 1 seed of 30,000 a liar flipped the same bit
  of a one-byte file, and the forgery was rightly accepted. It now uses a hash of no known bytes. The lesson stands:
  a stale checksum and liars who kept the old version give the old version.
- It forgot that a disk had rotted once that disk was swapped, and then objected to the mismatch.

### A second opinion

Someone who wrote none of this went over those four changes. Three excused more than their reason called for.

| Change | Verdict | Now |
|---|---|---|
| Erased dispute reads | Too wide: it also forgot reads that one sync had made durable | Only a read that no sync has followed is forgotten |
| Learning that the fleet is done | Too wide: any fault at any time, even an outage of the vault, excused every peer | A peer is excused only if others have left, and a fault touched it later than ten seconds before the first did. It must still finish |
| The spoilt checksum | As strict, since hashes are trusted. But a hash of zeros would not catch a comparison of only a part | It is the true hash with one bit flipped. `docs/promises.md` now names the stale checksum among what is not promised |
| Rot on a swapped disk | Too wide: one rotten bit let a peer go deeper for the rest of the night. The checker had carried the old disk's depth over to the new | Only the process under which the disk rotted may go deeper, and a damaged disk starts its allowance afresh |

The checker also allowed a credit of 1.5 shares where the documents promise 1.25. It now allows 1.25.

Seeds 1 to 5,000 passed the four tighter checks, and 5,001 to 10,000 were run with the credit too. One failed, seed 8376, and
it fails the old checks as well. The checksum was wrong and f was 0. One peer had blamed the checksum and so read no more; then every copy of one of its
pieces rotted, and the others waited for ever. Such a peer now reads its part for as long as it stays. A real one then stayed five seconds; see [leaving.md](leaving.md).

## Sweeps

| Peers | Seeds | Failed | At commit |
|---|---|---|---|
| 1 to 41 | 22,032 | 0 | a4b0c5d |
| 1 to 41 | 17,679 | 0 | a5fc4d7 |
| 48 | 457 | 0 | a5fc4d7, or just after |
| 30 | 2,000 | 0 | 362527f |
| 100 | 75 | 0 | 7325ce3 |

A first sweep of 20,000 passed too, before `tease` and large pieces were drawn and before six of the bugs above were known.
A clean sweep says little about what is not drawn.

The slowest nights finish two to four minutes after their last fault. Those that were examined had disks that take a second
for each piece, half of the fleet faulty, or liars that trickle. Trickling still costs more time than it should.

With a round trip of 6 s or 40 s for ever, 60 seeds less those with floods all finished. At 100 s the
run was stopped after six had not; a real handshake gives up at 20 s.

## Planted bugs

`go test ./internal/sim -run Mutants -mutants` compiles each planted bug with `-overlay`. There were 27 then, and each fails its test: among them no gate,
the record before the data, a quorum one short, a convicted claimant counted twice, and the job left out of a
signature. The last two are caught by the ledger's own tests. Planting them showed two tests that were too weak,
and two checks that are made twice over, so that removing one of them changes nothing.
Two nights, for the rescue by an untried link and for credit spent on rejoining, stopped catching their bugs after later changes to the core.
They stay, and tests of one core now catch those bugs.

## Not simulated

TLS, sockets and the node's goroutines; limits on downlinks; the vault's errors and cut-off bodies (it only stalls); full disks;
clock jumps; a write that lands in the middle of a sync. Bits that rot after a piece was last hashed are excused
in the output: only `mete verify` or a restart finds those.

## 100,000 nights
Every 100,000 nights have so far found one or two faults, so the next will too. Later sweeps are in [audit.md](audit.md).

| Nights | First seed | Commit | Failed |
|--:|--:|---|---|
| 100,800 | 328,800 | `734b0fc` | One: 417589 |
| 100,800 | 528,800 | `9e2fe9e` | Two: 551425 and 602726 |
| 100,800 | 700,000 | | Two, at `--max-reads` |
| 100,800 | 900,000 | `d65fbf0` | One: 968474 |
| 100,800 | 1,128,800 | `a381487` | One: 1215929 |
| 502,000 | 2,000,000 | the newest for each batch, up to `a13105a` | One: 2310675 |
| 84,208 | picked for slow links, or for a wrong hash with peers that leave | | Two: 11169087, and one that is in [leaving.md](leaving.md) |

**417589: the checker was wrong, and mending it found a real fault.** A saved piece rotted, was found out and written again, and the power went before that was synced. The disk then had the old record over the rotten
bytes. The peer was right: after its restart it found the same rotten bytes, fetched the piece again, and read nothing twice. The checker had stopped excusing the rot at the write, so it was changed to stop at the sync, and to go on
excusing it only if that very repair was lost.

A reviewer found the new excuse too wide. With the planted bug "record before data", it failed none of 600 nights aimed at repairs. It now holds only if no sync followed the dropping of the rotten piece, and 42 of those nights fail.

17 of them failed without the planted bug too, for a real fault of the store. A peer that was killed between a repair and its sync would restart and trust the unsynced bytes under the old record, and a power cut then brought the rot back.
A restart now syncs the data before it calls anything saved.

**551425 and 602726: a peer waited where it should have ended in an error.** Both had a wrong seal, so that no copy could come of them. In 551425 the peers that had
found the bad piece stopped reading, and the rest never got far enough to find it. They now go on with their part. 602726 was left failing at the time. Three peers are 2.4 s apart; two find the bad piece and leave five seconds later, when the
third has not finished connecting to them. It waits and says why, with no output.

**The two at `--max-reads`** had a wrong seal too. A peer at its ceiling could not afford to check a neighbour's doubt, and waited without saying so. It now says so.

**968474** is 602726 again, with a wrong checksum and regions 3.2 s apart, and was left too. Staying until the neighbours have come to the same verdict, rather than for five
seconds, later mended both ([leaving.md](leaving.md)).

**1215929: a sound job did not finish.** With delays of seconds, each link made outside the rings was closed before the first piece could come. Such a link now lasts longer the longer it took to connect.

**2310675: a sound checksum was blamed.** A piece was being read back from disk for a neighbour, and then rotted, so the checksum failed. The check of the disk that should have found the rot took
the earlier read's answer for its own. A piece that is doubted while it is being read back is now read again.

**11169087: peers waited for ever for a claim.** A peer was killed with claims unsent. It came back, and blamed the checksum at a depth that did not call for them. Peers that had gone deeper still needed those claims,
and had no reader to spare. Such a peer now signs for whatever has no quorum.
