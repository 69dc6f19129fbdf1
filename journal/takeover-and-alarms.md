# Small jobs and dead members: acting between ticks

*This stands. [The design](../docs/design/links.md) has the rules.* Runs on sockets are the outside checks', on 7 cores of a busy machine.

## The problem
Three peers took 0.27 s for 1 MB, and nearly all of that was waiting: for the tick that starts the reads, and for one more at each hop.
With one of 12 absent, 100 MB took 3.7 s against 1.05, as silence is judged no sooner than 2 s, though the port refused from the start.

## Ticks

| Option | Why not |
|---|---|
| Offer every piece at once | Not tried. Batching is what keeps a thousand slow peers [cheap](processor-cost.md) |
| At once if pieces are large and links fast, as in the prototype | Does nothing for a small job |
| Quick ticks while the process is young | A peer that starts first has used them up before the others come |
| **An alarm whose delay grows with each round that gains little** | |

| Seconds for 1 MB, start to exit | 3 peers | 12 |
|---|--:|--:|
| Before | 0.27 | 0.39 |
| The alarm | 0.17 | 0.27 |
| And a new link's first offer is answered at once | 0.07 | 0.22 |

Those checks use the crash rule. A simulated night of the same kind showed that the other rules were far worse: 0.6 s with a seal, 2.3 with a checksum and 3.5 with a quorum, of which 0.2 is the spread of the starts.
Where peers may lie, those who take more than they gave share a budget, which began at four pieces a second. It now follows the mean rate for the first two seconds. The three take 0.20, 0.21 and 0.46.

**100 peers are bound by the processor.** Each took part in 112 handshakes, over a third of all its time. Most are the calls to 32 partners. Quick redialling made it worse, as links to stand-ins were soon replaced, so that
is now only for a peer with under two links. A peer that has just finished no longer replaces the neighbours that leave. Keeping each new link for 2 s, and dialling no more than five in that time,
cut the links that each peer made from 32 to 10. The night still misses its goal: under heavy load it took 29 processor seconds, against 23 before this round of work on the whole program, for a cause not found.

## Takeover
Believing a neighbour's word that a member is dead would let a liar spend everyone's credit. Probing everyone who seems silent would be 10,000 handshakes among 100 peers, since word of the living takes seconds to spread.
So the word only prompts a call, which costs nothing if it is refused. With it, the night with one absent took 1.02 s, as long as a quiet one. With f dead, 24 simulated peers under the quorum rule went from 1.79 floors to 1.32.

**A wrong guess.** On `slow-start` the fleet's reads under a seal rose from 1.05 copies to 1.20. We blamed the probes, and made them wait for as long as the starts were spread. That changed nothing there, nor did switching them off.
Arrivals had been counted twice a second, which made their window an eighth longer than it seemed. They are counted that way again, and the night reads about 1.05.

## Left
A machine that loses power refuses nothing, and still cost 2 s or more. [short-jobs](short-jobs.md) takes that up.
