# Spending the quorum's risk, and how tight the gates are

## The table

**Problem.** The risk of a job can be spent on any prefixes of a piece's order. Spending it early shortens the
quiet night. Spending it where pieces settle when peers are silent shortens the bad one.

Exact mean reads per answering peer, in n/k, for 300 liars of 800, 3,200 pieces and a risk of 10⁻⁹:

| Risk spent up front | The rest is spent | Quiet | 100 silent | 200 silent | 300 silent |
|---|---|---|---|---|---|
| none | evenly over the whole order | 32 | 54.5 | 93.8 | 180.6 |
| 30% | evenly over the whole order | 30 | 54.3 | 94.7 | 182.1 |
| 60% | evenly over the whole order | 29 | 55.5 | 96.1 | 184.6 |
| none | up to 1.3 times the usual silent prefix | 31 | 52.7 | 90.6 | 175.5 |
| 30% | likewise | 30 | 53.1 | 91.6 | 177.2 |
| **60%** | likewise | **29** | 53.8 | 93.2 | **179.8** |
| 90% | likewise | 29 | 54.1 | 97.0 | 186.5 |

Quiet nights are the usual ones, so one reader less there (3%) is worth 1.5% on the worst. 2% of the risk
is spread over the whole order, because a threshold with no risk left climbs by one for every reader, and the
unluckiest pieces would not catch up before it reached f+1.

The choice matters less than it might seem: no table can get the last column under 172.6 (see
[silent-peers.md](silent-peers.md)). With 75 liars of 200 and 1,600 pieces the table gives 26 and 102.0; the worst
peer on real orders read 27.1 to 27.9, and 104.8 to 106.8, over 20 seeds.

The tests recount the risk in whole numbers. For the four fleets that they pin, the table uses between 95% and
100% of it. The arm64 build has no fused multiply-add in `table.go`; it was disassembled, not run.

## The gates

A gate must open whichever f peers are dead, so it takes a union bound over all C(k, f) sets. To see what that costs, we searched by hill
climbing for the set of dead peers that leaves the most pieces unsettled, on real orders of 200 peers. Pieces left unsettled:

| Rule | Ranks read | Random victims, mean | The climb | The gate allows |
|---|---|---|---|---|
| one reader, 60 dead, 12,800 pieces | 2 | 1,139 | 1,455 | 1,725 |
| | 5 | 28 | 94 | 157 |
| | 12 | 0.0 | 9 | 18 |
| quorum, 75 dead, 1,600 pieces | 100 | 900 | 972 | 1,236 |
| | 130 | 3.6 | 20 | 74 |

So a simpler gate, which allowed the mean and six standard deviations, could be kept shut for good under either rule.

**Assumed, not proved:** the Chernoff bound treats pieces as independent. Pieces of different stripes are, given
the deck; those of one stripe share their draws. Every faulty set of fleets up to 9 is tested, and the climb
above that. Were the assumption to fail, a job would wait. No byte would be wrong.

**Ceilings** that the gates leave under any schedule, for the worst peer and before any credit: 145 n/k for 75
of 200 with 1,600 pieces, and 336 n/k for 300 of 800 with 6,400. A peer that holds nothing yet may read 85 and
135 ranks deep, which is less than a night with f silent needs (102 and 183). Without credit, such a night
reads breadth first, and few pieces settle until late.

The table and the quorum's gate together take 1.7 ms at 1,000 peers, and 37 ms at 10,000.
