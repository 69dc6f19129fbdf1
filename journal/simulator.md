# The simulator, and what it found

`internal/sim` runs the shipped core, depot and store in one goroutine and in virtual time.
`mete sim --count N` sweeps seeds, and `mete sim --seed N --trace` replays one.

## Decisions

**What is shared with the node.** Keeping parts of pieces and spot checks, and deciding what may be
called saved, lived in `node`, among goroutines. A copy in the simulator would have checked the copy.
They moved to `internal/depot`, which has no clock, and both use it.

**Real signatures, one verdict.** Every peer checks every batch, at 50 µs each. The fleet shares a table
of verdicts keyed by key, message and signature together, so a bad signature still fails everywhere.

**Small fleets, many seeds.** A drawn night has 1 to 41 peers and takes about 60 ms of processor, so
100,000 take under two processor-hours. At 30 peers it is 0.5 s, at 48 1.8 s, and at 100 about 8 s.
The price is that small fleets are nearly cliques and their gates are wide. `--peers` covers the first,
and written-out nights with 64 chunks to a peer the second.

**The bound on reads** is checked at every read, not at the end: credit, plus the peer's places in the
ranks that its own progress has opened. A total alone would let a cut-off peer read most of the data.
Under the checksum rule it is summed over depths, which is loose.

**Regressions are written out, not seeds.** What a seed does changes with any change to the core, and even
one written-out night stopped biting within minutes, when a second fix covered the same ground. So `TestMutants` also undoes fixes, and expects their tests to fail.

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

- Four false doubts used up a peer's allowance, so it ignored the true one and never learnt that the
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

`go test ./internal/sim -run Mutants -mutants` compiles 27 with `-overlay`, and each fails its test: among them no gate,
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
Of 100,800 seeds from 328,800 on, at `734b0fc`, one failed: 417589. A saved piece rotted, was found out and written again, and the power went before that was synced. The disk then had the old record over the rotten
bytes, which the restart's check finds. The checker had stopped excusing the rot at the write; it now does so at the sync, and goes on excusing it only if that very repair was lost.

Reviewed: the peer was right in 417589 (it found the same rotten bytes, fetched the piece again, and read nothing twice), but the excuse was too wide: with "record before data" planted it failed none of 600 nights aimed at repairs. It now holds only if no sync followed the drop, and 42 of them fail.
17 of those fail without the plant too, a real fault of the store: killed between a repair and its sync, a peer restarts, trusts the unsynced bytes under the old record, and a power cut then brings the rot back. Fixed: a restart syncs the data before it calls anything saved.

Of 100,800 more, from 528,800 on at `9e2fe9e`, two failed. Both had a wrong seal, so that no copy could come of them, and in both a peer waited where it should have ended in an error. In 551425 the peers that had
found the bad piece stopped reading, and the rest never got far enough to find it; they now go on with their part. 602726 was left failing. Three peers are 2.4 s apart, two find the bad piece and leave five seconds later, and the
third has not finished connecting to them. It waits and says why, with no output.

Of a third 100,800, from 700,000 on, two failed, again with a wrong seal: a peer at its `--max-reads` could not afford to check a doubt, and waited without saying so. It now says so.

Of a fourth 100,800, from 900,000 on at `d65fbf0`, one failed, and was left too: 968474 is 602726 again, with a wrong checksum and regions 3.2 s apart. Staying until the neighbours have come to the same verdict, rather than for five
seconds, later mended both ([leaving.md](leaving.md)).

Of a fifth 100,800, from 1,128,800 on at `a381487`, one failed, and on a sound job: 1215929. With delays of seconds, each call on a stranger was hung up before the first piece could come. A call now lasts longer the longer it took to connect.
Every 100,000 nights have so far found one or two such things, so the next will too.

Of 502,000 from 2,000,000 on, run in batches on the newest commit, up to `a13105a`, one failed, on a sound job. In 2310675 a disk gave a piece back for a neighbour, rotted, and
failed the checksum. The read-back that should have found the rot took that first answer for its own, so the checksum was blamed. A piece doubted during its read-back is now read again.

Picking seeds for slow links, or for a wrong hash with peers that leave, found two more in 84,208. One is in [leaving.md](leaving.md). In 11169087 a peer was killed with
claims unsent, came back, and blamed the checksum at a depth that did not call for them; deeper peers waited for ever, with no reader to spare. Such a peer now signs whatever has no quorum.
