# Teams, lanes and waves

*2027-01-05. Pieces that need a quorum share their orders, and a whole team settles a root. Stands. It did not make the code smaller.*

## The problem

With 300 liars declared among 800 and no hash, a quiet night cost 20 shares, where no protocol can do with under 13. The gap
was the union bound: every one of 62,500 pieces had its own order, and so got 1/62,500 of the risk. Each peer also kept two million claims.

## What was built

Computed for 40 GB, as the worst peer's shares:

| | Quiet | 300 silent | Ceiling | Signatures | Records | The core's memory |
|---|--:|--:|--:|--:|--:|--:|
| An order for each piece | 20.2 | 122 | 349 | about 9,700 | 10.7 MB | 43 MB |
| 800 lanes | 17.5 | 116 | | | | |
| 32 teams of 25, and lanes | 15.6 | 117 | 460 | 25,600 | 4.3 MB | 20 MB |

The last three columns are measured, by `TestTrueSize`, on a quiet night. Its old batches were made up, a dozen for each peer.
The ledger now holds 1,024 lists, which name each piece once, where it held 2.0 million entries. It still counts a vote for
each piece and signer, 1.56 million at two bytes each, because vouches and the gate go by piece.

At 10,000 peers and 1 TB the core holds 53 MB on a quiet night, where it held 99, and 79 MB with 1% silent.
**With 3,750 silent it holds 221 MB,** and its records take 103 MB, so that night does not fit into 256 MiB. At 800 peers with 300 silent it holds 71 MB.

With real processes, in the outside harness, as the worst peer's shares and the time in floors:

| Scenario | Before | At `84285fd` | At `98e192c` |
|---|--:|--:|--:|
| `liars-declared` | 17.4, 1.08 | 14.1, 1.09 | 13.9, 1.10 |
| `liars-silent` | 66.7, 1.21 to 1.32 | 67.2, 1.29 | 66.1, 1.31 |
| `three-hundred-liars` | 20.2 to 23.3, 1.24 to 1.30 | 18.9, 1.35 | **22.1, 1.44**; on another seed 18.9, 1.39 |

Each new figure is one run, and the two of 200 peers at `98e192c` shared the machine. After `84285fd` the last stripe was dealt to the teams in turn, not at random.

**`three-hundred-liars` misses its aims:** 19 shares in one run of three, and its old time in all. The fleet as a whole read 15.8 copies each time, where the honest
members' own parts come to 15.6, so the excess falls on very few peers. We guess that such a peer stalls, presumes that a reader has failed, and so reads its place in eight tails.
That was not traced, and nor was the time. The old build was not run in turn with these, and much else changed between them.

In the simulator, with 96 peers, as the median of four nights:

| Night | Shares before | after | Seconds before | after |
|---|--:|--:|--:|--:|
| `quiet` | 15.2 | 12.1 | 33 | 35 |
| `dead` | 38.5 | 39.2 | 29 | 28 |
| `collude` | 17.5 | 12.1 | 34 | 30 |
| `flip-bit` | 18.9 | 15.4 | 33 | 33 |
| `never-open` | 38.4 | 31.0 | 18 | 24 |
| `mixed` | 32.7 | 38.8 | 40 | 42 |
| `all` | 38.5 | 40.3 | 25 | 33 |
| `skip-one`, `mask-waves` | | 21.5, 44.5 | | 32, 45 |

The times are those of the slowest night. Other changes lay between the two builds. A quiet night is longer because a peer reads less, and so has more to fetch.

The risk is real, and kept. At 5%, the liars held a quorum in 99, 155 and 142 of 3,000 real seatings of 24, 60 and 200 peers; the promise is
150, give or take 12. In 120 simulated nights at 25% they had the chance in 24, and took every one.

## Which of the design's arguments failed

The proof held. These did not.

- **Eight waves.** Nothing moves until the first is read. With 64 stripes, and a vault that takes 0.78 of the links' time, as the 40 GB example's does,
  8 waves took 1.13 floors, 32 took 1.06, and so did 64. So there are up to 32: 25,600 signatures a night instead of 6,400. A job of 8 stripes still has 8.
- **A tree over each wave, with a path on each piece.** Not built. The checksum rule and the backstop need votes on single pieces anyway, so the tree would have
  been a second kind of note with its own disputes, and a path is longer than the root that it proves. A wave is an ordinary batch that a whole team happens to sign alike.
  The ledger keeps equal lists once, and a link names one that it has carried. Nothing about waves is then in the proof.
- **Lanes everywhere.** A silent peer's work goes a lane at a time, so the unluckiest reader is unluckier. With one liar declared and 240 of 800 down, the worst peer
  went from 2.2 shares to 3.6, for no gain: a quorum there is any two peers. So where the table takes no risk, pieces keep their own orders. Between the two, lanes
  trade a cheaper quiet night for a dearer bad one: with 8 liars and 300 down, 4.4 and 8.1 became 3.8 and 9.5.
- **Teams under the checksum rule.** Those left over would own no lane, and so read nothing at first. There it is lanes alone.
- **Two orders for one piece.** Under the checksum rule a piece is first read by its own order, and voted on by its lane's. The exhaustive search found
  a standstill within seconds: one peer loses a piece after its file has matched, and waits by one order for a peer that holds a forgery, which waits for it by the other.
- **Those left over read only in tails.** They do, but they were suspected for signing nothing. Worse, with nothing to read they took a slow wave for a stall:
  one read 1,268 chunks on a quiet night, as much as a member. They now count as having signed a team's part, and wait until the typical peer has.

Two weaknesses were older, and teams would have made them worse.

- A root counted against the quota of whoever signed it first, so the quickest of a team would have been shut out. It now counts against the signer with the most to spare.
- A short root was the root's first two bytes. Junk that began alike made every honest signer spell the truth out, and use up its quota. Junk needs no preimage, so that was free.
  The two bytes are now a hash of the root and the signature.

## What it costs

- **A team is brittle.** With one of 25 missing, a root needs 32 of the first 33, so eight more peers read each of 25 lanes. One wrong suspicion costs 200 peers 0.6 shares each.
- **The ceiling rose,** from 349 shares to 460, where reading everything is 500. A scheduler has only 800 orders to aim at. The bound also gives it every team for nothing, since lanes
  of one team fail together. It is loose: at 200 peers the worst that a search found is 83, under a ceiling of 125.
- **Exposure spreads less.** A reader used to share pieces with nearly every liar, and saw their junk for itself. Now it sees only its own team's, so tails wait for a stall. That is the six seconds of `never-open`.
  Not counting on those who vote against the leading root, once stalled, saved no time, and was dropped.
- **Masking works.** Notes are still named by signer and number. A liar that shows its waves to half of the fleet, and idle claims to the rest, costs more than silence.
  The design's offers by root would mend that, at the price of a second way to offer notes.
- **The code grew,** by about 400 lines without tests and attacks: 260 in `order`, `quorum` and `job`, and 120 in the ledger and the core. Leading roots, the kept heads of orders and
  the guessing on full downlinks went. Orders for single pieces stay for the other rules, and endorsements stay for latecomers.
