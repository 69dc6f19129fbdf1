# A bad night is a fast night too

2027-01-05. **Decision:** where peers may lie, the uplink goes by bytes delivered, and readers are replaced
as soon as sound links run dry. This stands. The aim of two floors is met on the simulated nights below, and in 165 of 168 runs of 104 real processes. At 800 it was missed by far; [bad-nights-at-800](bad-nights-at-800.md) goes on from there.

Figures are floors, from `mete-lab sim --night NAME --rule RULE --peers 60` with 22 liars, unless the text says otherwise.
They are medians, with the range where it matters. Trials had three seeds, and the table of heuristics has ten.

## The problem

A sweep of every attack under each rule, at 48 peers and one seed, showed three classes above or near two floors:

| Class | Attacks | Floors |
|---|---|--:|
| Liars take, and give nothing | leech, glutton, hog | up to 3.4 |
| They sign or promise their part, and hold it back | withhold, surround, flood-links, silent | 1.4 to 2.0 |
| They feed the fleet, at a third of its pace | all | 2.5 to 3.3 |

Nearly every attack took about 2 under the quorum rule. That is partly the measure: at 48 peers the simulator's floor counts on
18 honest readers for each piece, and comes to 16 s, of which patience is 8. Stutter's 4.9 has the same floor and a patience of 30 s. It was left alone.

## The uplink

The core cannot see how busy its uplink is, and thin peers, latecomers and stragglers take without giving, as liars do.

| Option | glutton | uneven |
|---|--:|--:|
| Serve all alike | 3.4 | 1.4 |
| Takers share a quarter of the most that was served to givers, and all of it when none asks | 3.4 | 1.4 |
| They share a quarter of the best download rate, or what givers leave of three quarters | 2.1 | 1.5 |
| They share an eighth of it | 1.8 | 2.6 |
| Half, or what givers leave of all of it; who gave under a sixteenth pays four times | 1.7 | 1.5 |
| The same, with a third and no leftovers | 1.6 | 2.1 |

These were at 48 peers. The second failed, probably because no giver asks in the first second, and liars then set the measure.
No one budget suits both columns, hence the price. Under the checksum rule uneven still went from 1.33 to 1.47, and came back to 1.35
with leftovers counted from one and a half times the download rate.

Serving the least indebted taker first was a wrong guess. Three seeds of `all` gave 1.1 floors, but ten gave 2.47: one honest peer fell behind, had nothing to
give, and owed more than any glutton. Ordering by bytes taken for each one given did no better (2.30). A weighted draw, with no
credit for one that asks for what it offers, gave 1.70. A lower price once the server is done gave 2.10.

## Overdue readers

A trace of `silent` under the seal showed the links idle for a third of the night, a patience at a time.

| Change | Night | Before | After |
|---|---|--:|--:|
| More readers for a missing page of the seal | silent | 1.56 | 1.23 |
| A stall counts three times as fast, a patience after a peer's own reading | withhold | 1.65 | 1.43 |
| Four times, and no blaming of the first readers of what is missing | withhold | 1.43 | 1.32 |
| Suspect withholders on five pieces seen, not eight (dropped) | silent | 1.23 | 1.26 |
| Half the pace is starving too, if most chosen neighbours are dry | all | 3.11 | 1.04 |

The last figure flattered: most bytes then came from liars, whose simulated uplinks have no limit.

Two of these first raised a quiet night's bill. Pages that gained readers by the clock cost 1.03 copies for 1.01, so they now gain them only while a peer starves.
And where a link carries one piece a second, a second's rate is mostly chance: a sound quorum read 20 copies for 10.5, and the test for visits failed.
Counting only links with no request out did not mend that, and gave `all` its 3 floors back. Measuring the pace over sixteen pieces did.

**The price:** on an uneven night under the seal the worst peer reads 1.09 shares for 0.93, and the fleet 1.20 copies for 1.19.

## Each heuristic, switched off

| Heuristic | Night | With | Without | |
|---|---|--:|--:|---|
| Suspect those who do not sign | silent, quorum | 1.34 (1.31-1.35) | 1.77 (1.73-1.81) | kept |
| Their patience runs from the first claims | the same | 24.0 copies read | 27.5 | added |
| Replace suspect importers, now under every rule | silent, checksum | 1.04 (1.02-1.05) | 1.11 (1.08-1.17) | kept |
| Haste when links are idle | withhold, seal | 1.26 (1.22-1.29) | 1.44 (1.32-1.52) | added |
| More readers for pages | the same | 1.08 copies read | 1.23 | added |
| Suspect withholders | the same | 1.26 (1.22-1.29) | 1.32 (1.26-1.39) | kept |
| A stall fades eight times as slowly | the same | 1.26 | 1.27 | dropped |
| Haste near the end | uneven, crash, 48 peers | no visits | 155 | kept |
| Pass over a ring neighbour that gives little | silent, checksum, 200 peers, three seeds | 1.03 (1.02-1.03) | 1.06 (1.05-1.08) | kept; no gain at 60 |
| Tours | withhold, seal | 1.26 | 1.23 | kept; a test of repair fails without them |
| Rescue | all, seal | 1.70, 13 copies abroad | 1.71, 5.7 | deleted |
| Wait for one's own lost batches | 6 of 24 emptied, quorum | 12-13 s | the same | deleted |
| Sign more for latecomers | 2 of 24 late, checksum | 64-66 s | the same | deleted |
| A latecomer waits for claims | 1 of 40 late, quorum | 30-32 s | the same | kept, unproved |
| Brief batches | thin, quorum | 0.78 | 0.78 | kept, unproved |

The last two are meant for hundreds of peers, where claims weigh megabytes, and were not measured there. Withholders' gain is within the spread
on this night; in an earlier trial of `silent` it was 1.22 against 1.48.

## Where it stands

Simulated with 39 liars of 104, the worse of two seeds:

| Night | Seal | Checksum | Quorum |
|---|--:|--:|--:|
| glutton | 1.47 | 1.28 | 1.22 |
| withhold | 1.40 | 1.29 | 1.27 |
| aim | 0.78 | 1.29 | 1.18 |
| all | 1.89 | 1.91 | 1.15 |

At 60 peers and ten seeds, `all` took at most 1.98 under the seal and 1.90 under the checksum rule. The sweep of every attack was not repeated.

With real processes, one run each, on a machine with a load of several hundred, so that the times are only a rough upper bound:

| Scenario | Rule | Copies | Worst, floors | Memory, disk |
|---|---|---|--:|---|
| `attack-100` | seal | 65 exact | 2.55 | 36 MiB, 1.02 copies |
| | quorum | 65 exact | 2.50 | 46 MiB, 1.08 |
| | checksum | stopped at 170 s, with 93% held at 160 | over 4 | |
| `attack-800`, before rescue was deleted | seal | 500 exact | 3.08 | 44 MiB, 1.05 |
| `attack-800` | checksum | stopped at 270 s, with 27% held | | 85 MiB by then |
| | quorum | stopped after 200 s, with 27% held, and 22% at 90 s | | 66 MiB by then |
| `squat-100` | seal, checksum, quorum | all exact | 2.51, 2.34, 2.08 | 41 MiB, 1.06 |
| `lull-100` | the same | all exact | 1.70, 1.90, 1.72 | 33 MiB, 1.06 |

The honest peers of the two stopped runs at 800 had 3 to 6 s of processor time each. Whether that alone explains their pace is not known.
`bloat-100` was stopped before its fleet had started. A quiet sealed night of 24 took 1.17 floors, side by side with 1.18 before these changes.

Later each of the 55 attacks had an idle machine of eight cores to itself (`bench/attacks.sh`, at 8d36787): 39 liars of 104,
disks in memory, one run under each rule, and a second seed for `all`. **In all 168 runs all 65 honest peers finished with exact copies.**

| Rule | Floors, median run | `all` | The worst three | Most shares read | Memory, disk |
|---|--:|--:|---|--:|---|
| seal | 1.48 | 1.68, 1.65 | trickle 1.93, pad 1.81, bomb 1.81 | 1.39 | 33 MiB, 1.01 copies |
| checksum | 1.29 | 1.76, 1.88 | **bloat 2.35, pad 2.22, bomb 2.08** | 7.14 | 45 MiB, 1.11 |
| quorum | 1.24 | 1.44, 1.43 | pad 1.84, bomb 1.66, aim 1.59 | 42.5 | 43 MiB, 1.13 |

So much of the slowness above was the machine's. Under `all`, 19 to 30 copies still crossed between regions at worst.

**At 800 peers it was not the machine.** With nothing else running, `attack-800` under the checksum rule went on gaining, but slowly. We stopped
one run at 280 s with 305 of 500 done, and another at 380 s with 477 done. The floor is 40 s, so that is over nine. The cause has not been looked for.

**Still open.** In `attack-100` under the seal the fleet read only the honest peers' part, and took the rest from liars at half the link's rate.
A peer judges the pace by its own best, so liars who are slow from the first second may never be noticed. And 24 to 30 copies crossed between regions, and 132 at 800 peers.
In the simulator most such bytes came from liars; on sockets they were not told apart.
