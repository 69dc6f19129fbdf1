# Passes

2027-01-05. **Decision:** after a checksum fails, each peer reads one lane more at a time, and nobody is replaced. The budget
knows only the quorum's gate; the pace is advice. This stands, and replaces [checksum-rounds](checksum-rounds.md).

## The problem

Each piece had an order of its own, so among 64,000 orders some began with eleven liars, and a forgery there outlasted eleven rounds.
Three mechanisms counted those rounds: a depth in the fast path, a level in the backstop, and a second credit. They did not know of each other.
`mete plan` put a bad night at 12 shares. With 75 liars of 200 the simulator took 1.7 to 2.2 floors and 4.7 to 7.1 shares.

The design: pieces share 800 orders, called lanes. In pass j a peer reads the lane in which it has rank j. So the bill is a pass
for each liar in the longest run L, and 1.6 lanes for the first reading. It was to be held to L + 3 lanes.

## What the design got wrong

Each of these was found by playing it, except where the table says that it was argued.

| The design said | What happened | Mend |
|---|---|---|
| Passes begin when a peer's own hash fails, and each waits for one hash at most | Liars need not wait for that. Each forges one piece and then gives itself up, so the first hash never ends. With 12 liars and a hash of 16 s the night took 156 s, and it grows with each liar | A piece that is replaced in a full file counts as a mismatch: 110 s. The attack is `rewind` |
| A dispute ends each forgery | Not if the forger's allies have vouched for it to a visitor. They signed nothing, so cannot be convicted, and the root lives on. Four peers of 20 went on alone, and one read 11.5 lanes where the bound was 8 | Bytes that are disputed and have no signer are read at once |
| The longest run in 800 lanes is about 6 | Only where lanes go round one table. With scattered tails it is 7: mean 6.87 in 3,000 draws, against 6.45 | Under the checksum rule the first eight readers are neighbours |
| Later passes wait for the gate | Argued: with f liars silent the gate needs every honest claim, and a few junk votes on one piece turn its honest readers into debtors | Advice counts any vote, and allows for an eighth of the honest. The budget enforces only the quorum's gate, which is the ceiling anyway |
| They wait for the claims of all who are not suspect | The liars of the run sign everywhere else, and are never suspect. Each pass cost a whole patience: 2.20 floors at 96 peers | They wait half as long again as most took: 1.77 |
| A lane with a quorum is skipped | A quorum can rest on vouches, which only one peer has heard. The others then wait for its claim | It signs all the same, without reading |

Two orders for one piece can also deadlock; the exhaustive search found that, and `View.InPass` has the mend. And a gate over only the files that have failed so far
let a tree pass the ceiling, one file at a time, so it counts every file that has yet to match.

## What went

The level, the second credit and the depth are gone from `budget`. The backstop keeps a count of its own, which doubles, since one pass
for each circle of visits would take hours. Its first form doubled after every circle. In a small fleet a circle takes no time, so it overtook
the fast path, and read 8.8 lanes for a run of 4. It now doubles once in a period at most.

## A wrong checksum on long links

Seed 128180 had round trips of six seconds, and eight peers of 27 had not blamed the checksum after 45 minutes. We had guessed at the backstop's limit.
The first cause was that the fast path stopped when its credit did, and left some twenty ranks to the backstop. With passes behind the quorum's gate that seed ends.

A smaller night of that kind, 24 peers with 9 silent, then took 347 to 400 s on 15 seeds. Its test, with a limit of six minutes, had passed by luck.

| Change | Seconds |
|---|--:|
| Sign in a pass even where there is a quorum | 400 on seed 0: no gain there |
| A visit's limit stays above what it last took to reach k-f peers | 370 on seed 0 |
| Gossip judges lateness by the link's own length; far past the usual run, the gate alone sets the pace | 235 to 276 on 28 seeds |

The last was the real one. Every note on a six-second link had counted as late, so the link carried two at a time, lowest signer first. One signer's claims took 100 s to cross.

## Disputes

A link was asked for up to 64 pieces of evidence at once, of which two were heard; the rest were dropped and asked for again. Now it is four, and they queue in `gossip`.
`verify` keeps only the judging: two signed statements about one chunk, one read, one convict. After a mismatch every peer used to compare every piece that had junk on it.
Now only its readers do, and those that are outvoted. At 60 peers under `all` the worst peer's control traffic fell from 673 kB to 558.

## With real processes

`scenarios/passes-800.json` has 300 liars of 800 play `outlast`: they read nothing, forge two pieces of the lane with the longest run, and
forge them again as each forger falls. Ten seeds ran at 73b5b9e, each on a machine of eight cores, with every rate at 0.7 of the file's. The floor was 183 s,
and the processors were 79 to 85% busy. All 500 honest peers had exact copies each time. Shares are by the vault's meter; the worst peer's leave out its 20 to 22 spot checks.

| Longest run | Bound | Worst peer | Median peer | Floors |
|--:|--:|--:|--:|--:|
| 5 | 5.00 | 4.93 | 4.19 | 1.70 |
| 5 | 5.00 | **5.11** | 4.28 | 1.75 |
| 5 | 5.00 | **5.18** | 4.27 | 1.75 |
| 5 | 5.00 | **5.25** | 4.23 | 1.72 |
| 6 | 5.62 | 5.40 | 4.83 | 1.76 |
| 6 | 5.62 | **5.71** | 4.83 | 1.89 |
| 7 | 6.25 | **6.37** | 5.51 | 1.98 |
| 8, but it seems to have been caught early | 6.88 | 4.50 | 2.64 | 1.69 |
| 10 | 8.12 | 7.88 | 7.38 | **2.18** |
| 12 | 9.38 | 9.08 | 8.58 | **2.24** |

The median of the worst peers is 5.3 shares. **Five seeds passed their bound,** by 0.25 at most. A lane here has only eight pieces, so the unluckiest
peer's first reading was up to 1.45 shares, not 1. And those peers began one more pass while the forgers were still falling. A pass now waits for that (c8f7c25).

The same ten seeds ran again at e0eaf79, where other changes had given them other orders. All copies were exact, and the median was again 5.3. **Three still passed their bound, and one two floors:**

| Longest run | Bound | Worst peer | Floors |
|--:|--:|---|---|
| 5 | 5.00 | 4.81, **5.03, 5.10, 5.10** | 1.66, 1.76, 1.78, 1.82 |
| 6 | 5.62 | 5.25, 5.40, 5.47, 5.48 | 1.81, 1.77, 1.81, 1.79 |
| 8 | 6.88 | 6.53 | 1.97 |
| 9 | 7.50 | 7.35 | **2.11** |

Three more nights ran at the file's own rates, with a floor of 128 s, on 32 cores that were busy with other work:

| Attack | Commit | Longest run, bound | Worst peer | Floors |
|---|---|--:|--:|--:|
| `outlast` | 73b5b9e | 6, 5.62 | 5.30 | 1.73 |
| `rewind`, with 300 forgers | 73b5b9e | 7, 6.25 | 5.47 | **2.23** |
| `bury` | c8f7c25 | 9, 7.50 | 6.97 | **2.21** |

On eight cores `bury` had not ended after 450 s, at 73b5b9e, and one peer had read 7.6 shares. We take it that junk kept the passes waiting, for a patience that the busy machine
had stretched, until the backstop began to read every disputed piece. That wait is now bounded by the configured patience.

Among 104 peers, on eight idle cores, `bloat`, `pad` and `bomb` now take 1.55, 1.14 and 1.15 floors, where they took 2.35, 2.22 and 2.08; `all` took **2.05.** Most of that gain is [the swarm's](bad-nights.md).

## Size

`verify`, `budget` and `poll` were to fall from 2,775 lines to 2,200. **That is missed.** The changes above, and leaving the serving of roots and the numbering of notes
to `gossip`, brought them to 2,583, with fresh farewells added; other work has since made that 2,630. What is left to move is either needed for a promise, or would only be moved out of the count.

## Known, and not mended

- **Passes cost time against a crude forger.** They begin only when the file is full, where the old second reading began at the first conviction and ran beside the download.
  The outside harness's `checksum-needles` went from 1.12 floors and 2.3 shares to 1.75 and 3.9. Allowing the first pass on a conviction is the next thing to try.
- A file that has matched, and has then lost one piece on every honest peer that held it, could keep another file's gate shut. That is [mended since](review-of-teams-and-passes.md).
- The bound of L + 3 lanes is not enforced. Liars that get a peer to poll them can add a piece each.
