# Lack of processor should cost time, not reads

2027-01-05. **Decision:** patience stretches with the delay that a peer measures on its links, and
does not run while the fleet is still arriving. Niceness stays at 10. This stands. Where some machines
are very busy and others idle, the quorum rule still reads too much.

[starved-fleets](starved-fleets.md) has the first core's mends. Figures here are the worst peer's
shares, simulated at 48 peers, as medians of three seeds, unless the text says otherwise.

## The problem

With a spinning process on each of 32 cores, the rebuilt core (0790001) held the outside harness's
`liars-declared`, at 17.0 shares of 19. But 96 real peers on two cores of an overloaded machine read 19.9,
and 15.4 with all its cores (in an early trial build). So the simulator got busy processors:
a process waits a random time for each turn, and handles 48 events in one. Logging each read with its
reason then showed three causes.

1. **The median silence was censored.** Only peers heard of within the patience counted as living. Once word
   took longer than that, a fifth of the fleet was suspect.
2. **A stall doubled faster than its readers could show.** Near the end it doubles every 2 s, which
   was less than one round trip between busy peers.
3. **A fleet that starts slowly looked half dead** to those who were up first.

## What was tried

`lag` is eight round trips to the median neighbour that the peer dialled, queues included. A heartbeat waits
for a processor at both ends, so that covers the peer's own starvation, its neighbours', and full links.
On sound real fleets it was 1 to 4 s, well under the patience.

| Night | Rule | Quiet | Before | After |
|---|---|--:|--:|--:|
| `busier`: 1.5 s for each turn | quorum | 12.1 | 15.9 | 12.9 |
| | crash | 0.62 | 1.02 | 0.74 |
| `slow-start`: over 30 s | quorum | 12.1 | 23.1 | 12.1 |
| | crash | 0.62 | 1.13 | 0.62 |
| `all-thin`: links of an eighth | quorum | 12.1 | 17.4 | 13.1 |
| | crash | 0.62 | 1.33 | **1.33** |

The last four rows are from a trial with twelve round trips. Nights with dead peers took as long as before: 1.08
floors under the crash rule, and 1.61 under a quorum. With busy processors *and* f dead, a quorum took 6.1 floors for 5.3.

- **Silence.** A peer may be silent for three times the median, but only as far as `lag` bears that out.
  Allowing all of `lag` read a little less (12.5), but liars can stretch an echo, and cannot stretch the median.
- **Arrivals.** The first try waited twice as long as it had taken to hear from k-f peers. Those who started
  in the middle saw a short wait, and still read (23.1). Now the *rate* of first words counts, which all see alike.
  Liars that arrive one by one can use that to put suspicion off, by some 20 s. No attack does so yet.

**Uneven loads** were the hard case. In `busy-unevenly` the waits run from nothing to a second. The idle peers come to
dial each other, so their `lag` is short, and they wait for the slowest of each quorum. These are at 64 peers,
where a quiet night reads 11.9. Commit 8c843d0 has the first two, behind the variables `XI` and `XG`.

| Further spare readers | `busy-unevenly`, shares | `mask-waves`, floors | `skip-one`, floors |
|---|--:|--:|--:|
| On credit, as before | 30.9 | 1.74 | 1.10 |
| None while the neighbours are well ahead or behind | 21.0 | 1.87 | 1.36 |
| One on credit, and more only behind the gate (two seeds for the attacks) | 18.9 | 2.93 | 1.29 |
| **Behind the gate only while the neighbours are out of step** | 21.8 | 1.86 | 1.09 |

Under the other rules either idea slowed `withhold` (the gate: 1.39 to 1.53 floors), and there was little to save.

## With real processes

The outside harness, with a spinning process on each of 32 cores, one run each. Every limit held, those on time too.

| Scenario | Commit | Worst shares | Limit | Floors |
|---|---|--:|--:|--:|
| `liars-declared` | 0790001 | 17.0 | 19 | 1.23 |
| | e0eaf79 | 13.9 | 19 | 1.16 |
| `slow-looks-dead` | e0eaf79 | 1.13 | 1.3 | 1.16 |

The fall from 17.0 is the teams' doing. The first core's worst case was 1,000 peers on thin links under the quorum rule, which read 65 shares
at the median. One such run, at 1 Mbit/s beside the same spinners, was stopped after 130 s, at a floor of 50, and gave no figures.

300 sound peers under the quorum rule, on links of 0.5 Mbit/s, shared three cores with nine runs of zstd (`bench/beside-work.sh`, on
`scenarios/thin-quorum.json` enlarged). There was one run of each, on machines of their own.

| | Median shares | Worst | Floors |
|---|--:|--:|--:|
| The rebuilt core (0790001) | 18.8 | 22.7 | 2.6 |
| With [teams](teams-and-lanes.md) (84285fd) | 20.8 | 26.6 | 3.4 |
| With these mends, and others' (5c32615) | 14.6 | 18.3 | 2.7 |
| The same on six cores, with no other work | 14.6 | 14.7 | 1.7 |

## Paying twice

A peer of the first core once saved nothing for nine seconds, was killed, and paid for 27 chunks again. We did not
reproduce that. But nothing stopped a peer from reading while its syncs stood still, so now no request goes out
while the last sync is over two seconds old. A disk whose syncs always take longer slows the reading.

## Niceness

[operations.md](../docs/operations.md#beside-other-work) has the figures. The work loses the same core-seconds at any
niceness, sooner or later, so the default stays. Niceness 5 took 1.38 floors at 1 Gbit/s, in one run.

A peer stays on one processor until it uses a fifth of one, and beside other work a thread at niceness 10 gets a tenth. That looked like
a trap, and widening at 0.06 did take 1.9 to 2.3 floors for 2.0 to 3.7. So f0b6e36 widened at 0.08. Run first on three new machines, that took
4.1 to 6.0, against 2.6 to 3.3. Each time the program that ran first was the slower and used more processor, so the order
explains as much as the threshold. It was taken out again.

## Wrong guesses

- The first load was many short runs of zstd. Beside it even niceness 19 kept up with 1 Gbit/s, presumably in the gaps
  between them. With one long run pinned to each core it fell behind at 200 Mbit/s.
- We expected the backstop's idea of a stall to need the same treatment. It visits more in a slow fleet,
  but we saw no wave of reads from it, and left it alone.

## Not mended

- Uneven loads, above. Up to f slow readers cannot be told from dead ones, and cost what those would.
- `all-thin` under the crash rule, where a link carries two pieces a second. Some peers starve with short
  round trips, and spend their credit. The swarm takes 1.8 floors there, which is the likelier thing to mend.
