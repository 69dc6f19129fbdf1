# Believing a neighbour only as far as it delivers

**Decision:** where peers may lie, a neighbour's offers, requests and word on delays count only as far as its
deliveries bear them out. [The design](paced-by-the-honest.md#the-rules-in-detail) lists the rules.

## The problem

`scenarios/attack-800.json` under a seal took 1.51 floors on an idle machine and 1.88 on a busy one. Honest peers gained
2.1% a second where their links allow 2.5. We counted bytes by message and by sender in a simulated fleet with the same
proportions, and listed the links of its slowest peer. That showed four faults.

1. Liars took 11 to 16% of every uplink, by asking for pieces that they offered themselves.
2. Liars said that they were thin, which exempted them from being passed over. After four such links, a ring ended on the next.
3. A drip kept each liar "reliable", so its offer of everything made every piece look read. Nobody was ever suspected.
4. A piece that had been asked of a withholder was asked of no other site for 5 s. For a page of the seal, that stopped everything.

## What each rule gains

The figures are simulated: the slowest honest peer in floors, as the mean of three or four seeds. Three peers in eight lie,
pieces are 2 kB, downlinks are as narrow as uplinks, and the starts are spread over 3 s. A quiet night of 72 takes 1.25.

| Rule | Night | Without | With |
|---|---|--:|--:|
| Drop requests for what the asker offers | `all`, 120 peers | 1.28 | 1.24 |
| And pass over thin neighbours | The same | 1.24 | 1.25 |
| And leave a meagre giver's offers out of what has been seen | The same | 1.25 | 1.20 |
| Ask others once an unproven neighbour is 0.4 s late | `hostile`, 330 followers | 1.72 | 1.53 |
| Those four together | `withhold`, 72 peers | 1.56 | 1.40 |
| | `leech`, 72 peers | 1.72 | 1.80 |
| Fetch from other sites when 4 s of supply are left | `leech`, 72 peers | 1.80 | 1.64 |
| | `glutton`, 72 peers | 1.74 | 1.61 |
| | `withhold`, 72 peers | 1.40 | 1.35 |
| One request at a time after a strike | `wrong-bytes`, 48 peers | 1.31 | 1.29 |

The second and the last are within the noise. They stay because each bounds something that had no bound. Fetching early
costs up to one more copy between regions under attack, about 0.1 on `slow-start`, and nothing on a quiet night. That rule,
the last, and the strike for failed recipes come from the unlanded b54cbc4.

The first rule only stops a careless attacker. One that offers nothing still gets about an eighth of each uplink, as an honest
latecomer must. `leech` and `glutton` are such attacks, and are now slower than `all`.

One more fault showed in short jobs. A liar that was the first neighbour to report a delay could make a peer take its uplink
for thin, and serve next to nothing for 10 s. Now every neighbour that the peer dialled must have spoken first.

## With real processes

`mete-lab run scenarios/attack-800.json --publishes seal`, on 32 idle cores. Each run ended with 500 exact copies.

| | Median, floors | Worst | Worst reads, shares | Copies between regions | Processors busy |
|---|--:|--:|--:|--:|--:|
| 3ef53098, one run | 1.44 | 1.51 | | 41 | 61% |
| Seed 31 | 1.31 | 1.32 | 1.14 | 15 | 62% |
| Seed 32 | 1.24 | 1.28 | 1.19 | 16 | 52% |
| Seed 33 | 1.24 | 1.28 | 1.19 | 16 | 51% |

The lab's relay turned away about 200,000 dials in each run for want of open files, and 312,000 before. So the liars
make fewer calls than they try to.

With `--attack pad`, the worst peer of `scenarios/short-among-liars.json` received 1.37 copies at 3ef53098, and now 1.04. That is one run of each.

## What failed

- **Keeping a barren link and adding another,** as b54cbc4 did in small regions. `squat` among 48 went from 1.50 to 1.55.
- **A strike after three damaged pieces.** `wrong-bytes` went from 1.29 to 1.34. Only failed recipes count as waste.
- Handshakes were [paced already](bugs/callers-use-up-processor.md), and we did not change that.

## The rules in detail

Under `--faults byzantine` a neighbour's word counts only as far as its deliveries bear it out.

- One that has never answered gets 0.4 s to begin, or twice the measured round trip or quickest
  answer if that is longer. Then others are asked for its pieces, and it is asked for no more until
  it answers or 5 s have passed.
- One that stops answering, or whose deltas keep failing, is ignored for a time that doubles. After
  that it is asked for one piece at a time, and for one more with each that it delivers.
- The offers of one that has given under an eighth of its part do not show that a piece has been
  read. So a drip cannot hide the members who withhold.
- A request for a piece that the asker itself offers is dropped, unless that piece may be provisional.
- A ring adds a link beside a neighbour that says it is thin and brings nothing.
- A ring passes over an exposed member, and drops its link once it has another. That member may still
  call, since it may only have had a damaged read.
- A member turns to other sites when its neighbours have 4 s of supply left and more than that is
  missing, since a liar that imports passes nothing on.
