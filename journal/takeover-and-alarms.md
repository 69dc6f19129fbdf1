# Small jobs and dead members: acting between ticks

*This stands. [The design](../docs/design/scheduling.md) has the rules.* Runs on sockets are the outside checks', on 7 cores of a busy machine.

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

## The rules in detail

### Between ticks

The core ticks ten times a second, which batches the small messages of a long job on slow links.
It also sets an **alarm** when it has news, such as a piece to offer or a new neighbour, and does
that work then. The alarm's delay starts at 1 ms. It grows by an eighth with each round that gains
under 256 KiB, and shrinks with each that gains more. At 50 ms the ticks take over. So small jobs
and fast links do not wait for a tick. The quorum rule still can, as batches of claims are rationed.

### Dead and absent members

A member is **probed** with one more call if a link that was dialled to it breaks, or its port refuses a call.
If that is refused too, the member is suspect at once, and the next readers take over. The prober tells its
neighbours, who make their own probes, so a liar cannot make a live member look dead. A neighbour
whose word has been wrong eight times is ignored.

The probe waits until all of these hold:

- The rest of the job would take less than `--patience`, and a quarter of that time has passed.
- Whatever `--patience` has over its default of 8 s has passed.
- For a member that was never heard of, the neighbours have stopped starting: for 0.4 s, and for as
  long as lay between the first start and the last.

Refusals count only while at most f members refuse. A machine that is paused, cut off or powered
down refuses nothing, and is suspected for its silence, after as long as the rest of the job would
take. That wait is at least 2 s, or 0.5 s near the end of a [short job](short-jobs.md#the-rules-in-detail) on fast links.
