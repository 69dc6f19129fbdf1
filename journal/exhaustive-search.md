# An exhaustive search of small fleets

2027-01-05. **Check the proof one peer at a time, on the real code, and quote a ceiling for the gate
that counts debtors.** Both stand.

## The problem

`verify`, `budget` and `poll` carry the promises, and were new. The simulator draws nights, so it meets a
bug that needs three rare things at once only by luck. An earlier model listed every small case, but of
a copy of the rules, so it could say nothing about the code.

## Choosing a search

Only the last of these was built. The others were dropped on a rough count.

| Search | Why not |
|---|---|
| Every state of a whole fleet | It is the product of its peers' states, and one peer has hundreds or thousands. The poller's clocks and counters make it endless |
| Whole fleets, with at most two departures from a fair schedule | Millions of runs, and the worst bug below needs three things to go wrong |
| One peer against anything that the others could do, then the standstills | Chosen. A visit does not change its host, so peers meet only through what they show |

`internal/protocol/explore` does it in four steps, on a `protocol.Peer` with no fast path:

1. **Every state of one peer,** with its clock stopped. A move is a copy of any version of any piece, a vouch or a
   report from any member (true if the member is honest), a proposal to read, a read-back or a rise of the level. Those are all the ways
   in which a fast path or the poller changes it, but for what *Left out* lists. After each move: no wrong bytes
   are saved or vouched for, no honest peer is exposed, no saved piece is read, and each read is at an open gate,
   on credit, or the one that a liar may cause.
2. **No cycle.** So a peer changes only so often, and a night comes to rest.
3. **No standstill.** In each state the real poller is given two minutes, to see whether it changes anything. Those
   that it leaves alone are tried against a real host for each set of holdings that another peer can rest with. Then every
   combination of rests is looked through, for one in which nobody can help anybody and somebody is not done.
   Many of those combinations could never arise; none is a standstill.
4. **Every order of a visitor's events,** since steps 1 to 3 begin with a fresh poller. Dials connect or fail, links deliver or break,
   a liar answers, periods pass. From each state, a fair night must finish within five minutes.

Peers cannot be copied, so a state is kept as its moves, and replayed. It is recognised by a 128-bit hash of all
the memory that `verify`, `budget` and the ledger reach, taken by reflection; in step 4 the poller's counts too.
The search names no private field, and has no abstraction to get wrong.

## What is covered

A *casting* is a set of reader orders and a set of faulty peers. Within one, steps 1 to 3 are complete. The
tables in `fleet_test.go` and `poll_test.go` list the fleets, and `go test -v` says how many castings of each were searched.

| | `go test` | `-castings 4` |
|---|--:|--:|
| Castings, steps 1 to 3 | 501 | 571 |
| States | 154,376 | 1,284,835 |
| Castings, step 4 | 8 | 40 |
| States | 84,316 | 935,464 |

The second column is from just before the poller began to read a first report at once, and to give up on slow dials.

- **In full,** over every set of orders that was found and every set of up to f faulty peers: three peers under the crash rule (four pieces), the seal and the
  quorum rule (two) and the checksum rule (one); four peers of whom two crash; four under the checksum rule, with one piece.
- **Sampled:** the castings of the other fleets, of up to five peers (seven with `-castings`), those with f faulty first. The poller's shuffle has one seed.
- **Bounded:** one to four pieces of one chunk; one forgery of each, or two; one restart, power cut, rotten piece or spoilt read for each peer. Slow disks, credit,
  signed claims and wrong hashes are each in some fleets, never all in one. Step 4 lasts two to four periods, its hosts do not change, and its liar has one lie.
- **Left out:** farewells, endorsed lists and leaving; overdrafts and `--max-reads`; sums that only a file's reader checks; reads from the
  disk that end late; answers of several pages; the pacing of hosts; and liars who play on the pace for ever. The simulator has those.
- **Taken on trust:** that a peer which one host would change is also changed when the other hosts have something too.

In a fleet of three, every permutation is a rotation or a reflection, so package `order` gives two pieces of a stripe only two of the four
pairs of orders that they could have. The first search never ended, looking for the other two. Each order alone is still uniform.

## What it found

| Bug | Shortest way there | Mend |
|---|---|---|
| **Wrong bytes were called complete,** though the file's sum was known | Read a piece, match, lose it to rot, read it again spoilt. Or, under the crash rule: mismatch, repair the second piece, match with the first still in the running hash, then take a wrong vouch for the first | A match pinned the roots only under the checksum rule. Now it does under all but the seal, which has its own |
| A standstill under the crash rule | One peer is dead. A second is in its second try, and loses a piece to rot. A third is in its first, and lacks that piece. Each is the other's debtor | A piece that is lost in a second try is read, whatever the gate says |
| A piece was read again without end | Blame the checksum, and so stay for the others; lose a piece whose sure root the vault contradicts | Only a misfit of the seal was barred from being read. Now any contradicted piece is |
| Each restart gave every liar a new false report, and so passed the ceiling | Report, read, restart, report another | Reports are recorded. A peer's own misfit is one of them, which removed a kind of record |
| A peer that had blamed the checksum wrote a record at every tick | Blame it, and wait | Once |

The third and the last showed as "it can change for ever", which was meant to find livelocks. The first was missed
until the search let second reads be spoilt too. That was added after a try with one spoilt read, in a fleet with no liars, ended in wrong bytes.
The standstill showed only in a fleet that the default run skipped; a smaller one with the same twists is now in it.

**Found, and not mended.** Under the checksum rule a spoilt read exposes the honest peers that had vouched for that piece. They are then debtors, so
with f others gone its reader waits, and says so. No wrong byte is called complete. [checksums.md](../docs/design/sources.md#vaults-without-a-seal) states it.
Reading again whatever exposed somebody would mend it, and would let each liar cost two reads. And a power cut can lose the record of a report or an exposure,
which gives that liar one more read.

**Suspected, not shown.** That standstill may have a twin that needs a spoilt read and *two* rotten pieces in a peer whose sum has matched. The search allows a peer one mishap.

## Does it bite?

Of the planted mistakes in `internal/sim/mutant_test.go`, 22 are caught by the search: some for each of exact copies, the bill,
finishing, and not reading what is saved. Three that were meant for it got past it at first.

- Reading a saved piece on credit. The search counted reads, and looked for one under way, so it missed a first read that was answered at once. It now judges each as it is asked for.
- Never reading a disputed piece, and keeping known forgeries from visitors. Neither stalls any fleet of the default run. The proof needs both rules, and
  `poll`'s own tests now hold it to them. So a rule that only larger fleets need can be wrong unseen.

## The ceiling

`budget.Ceiling` still used the bound of the gate that counted pieces. That holds for the new gate too, but says less than is known.
Now the ranks are cut into runs. Whatever a peer reads in a run, it lacked all at once, with at most f debtors before the run's first rank.
A Chernoff bound over every set of f limits each run, and `quorum.Gate.Ceiling` looks for the best cuts.

Shares behind the gate for one reader, before credit, with 3 in 8 faulty. The worst schedule was sought by annealing, on real orders:

| Peers | Pieces a peer | Counting | Now | Worst found |
|--:|--:|--:|--:|--:|
| 16 | 32 | 3.1 | 2.8 | 1.1 |
| 40 | 32 | 4.1 | 3.3 | 1.7 |
| 200 | 323 | 4.6 | 2.3 | not sought |
| 800 | 32 | 9.2 | 7.6 | 4.9 |
| 800 | 81 | 7.5 | 5.3 | 3.4 |
| 10,000 | 32 | 23.0 | 21.4 | not sought |

The design's model proved 5.1 where this has 5.3. It supposed that a peer has exactly its part of the pieces at every rank, which
is so only at rank 0. The old ceiling supposed something like it, by using the typical unluckiest peer. Now the places are bounded too.
So the quorum's ceiling hardly moved (111 to 114 shares at 200 peers, 254 both ways at 800). Against that one only fixed sets of victims were tried, which forced 82 of the 114.

The bound fails for one set of orders in 10⁹, if pieces are independent, which is not proved within a stripe. A failure would cost reads, and nothing else.
