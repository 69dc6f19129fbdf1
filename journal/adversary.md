# One adversary, with no honest core

2027-01-05. **Decision:** one program plays all the liars, knows the data and the orders, and speaks the wire
format itself. The simulator's faults may go on for ever, and its checkers take no bound from a peer. This stands.

## The problem

The first liars were an honest core behind a mask ([hostile-peers](hostile-peers.md)). They kept an honest
peer's links, pace and quotas, so whole kinds of attack were out of their reach. The simulator had two blind spots of
its own. Its clock for finishing began when the last fault ended, so no fault could be endless. And its bound
on reads asked the peer how deep it had gone, so a peer that went too deep raised its own limit.

## What the attacks did to the old core

Simulated, with `mete-lab sim --night NAME --rule RULE --peers N`, at about 7b28154. Three in eight lie unless the
table says otherwise. The floor is about 40 s, and a night is stuck after 15 minutes. Ranges are over two or three seeds.

| Night | Peers | Rule | What happened |
|---|--:|---|---|
| quiet | 48 | seal, checksum, quorum | 1.06 to 1.13 floors |
| stutter (no liars) | 24 | all four | stuck on every seed, and the peers reported gave no reason |
| squat | 88 | seal, quorum | stuck on every seed |
| | | checksum | 8 to 10 floors |
| lull, by three liars | 100 | seal | 5.1 to 7.0 floors |
| | 48 | checksum, quorum | no harm: there a peer reads its part in order to sign it |
| bury | 120 | checksum | 30 and 33 shares, in about 5 floors. On a third seed 2.4 shares |
| bloat-early | 48 | checksum | 76 MB recorded, for 3 MB of data. A quiet night records 43 kB |
| aimed-delay | 96 | checksum | 42 to 44 shares, about 1.4 times the ceiling that `mete plan` printed |
| leech | 48 | seal, checksum, quorum | 1.9 to 2.5 floors |
| glutton | 48 | the same | 2.8 to 3.3 floors |
| all | 48 | the same | 1.3 to 4.5 floors |
| second-run | 32 | the same | on every seed the fleet left before a latecomer came |

The last had only been suspected. A second run of one version is the same job, so the farewell that the latecomer signed in
the first run is still good, and a liar hands it round.

With real processes, 104 peers and 20 MB, one run each. The machine was busy with other work, so the times are rough.

| Scenario | Rule | What happened |
|---|---|---|
| `squat-100` | seal | none of 65 done at 150 s, which is 3.7 floors; they held 18% on average |
| `attack-100` | checksum | 10 of 65 done at 200 s; 12.4 shares |
| `attack-100 --attack bury` | checksum | little harm: 21 liars were convicted, 2.3 shares |
| `lull-100` | seal | 1.8 floors |
| `bloat-100` | checksum | 59 MB on disk and 60 MiB of memory, which is within the limits |

So on sockets bury, lull and bloat did not break the old core in these scenarios, and passing those three proves little.
The scenarios for 800 peers had not been run when this was written.

## What it took to make them bite

- **Squat did nothing at first.** With more squatters than places, they displaced each other. With exactly 32 they still
  lost, because all honest peers started at one instant and called each other first. It works once starts are spread over two
  seconds, the liars are next door to everyone, and each calls again the moment that it is dropped.
- **Lull fed the fleet.** Three liars that each dripped to a peer gave it three windows of pieces: 2.6 floors at 32 peers. With one link to each
  peer dripping, and the rest only promising, 4.9.
- **Calling every tick on peers that were down** cost the lab's relay 1,200 s of processor time in `bloat-100`.

A simulated liar's frames do not queue for its uplink. That is the worst case for floods, but liars that serve true pieces make a night beat its floor.

## The bound on reads

The checker keeps its own account of what a peer holds, from the effects that it sees. It judges each read as it is asked for:
free if at most f debtors stand before its rank, and otherwise charged to the credit. The total must stay under the plan's ceiling.

For a quorum it does not follow the votes, which would take a bit for each peer, piece and voter. At most f debtors leave no more pieces
unsettled than f silent peers do, so it uses the old gate that counts pieces, a quarter deeper. That is looser than the core should be.
The same goes for the level, once the checker has seen a checksum fail.

On 2,000 drawn nights this bound caught the old gate 32 times. With a prototype's gate that counts debtors it raised no alarm under the crash and seal rules,
and five under the checksum rule, where that prototype kept the old gate.

## First results on the core with the backstop

These are from that core's first build, before any tuning. The adversary had by then taken over the masks' lies, and had 48 attacks.
Each kept every promise under the three rules at 24 peers, on two seeds. So did stutter, lull and bloat-early at 48, and squat, bury and
aimed-delay at 96. Second-run still failed.

| Night | Worst seen |
|---|---|
| squat, 96 peers | 1.6 floors |
| lull by three, 48 | 1.2 floors |
| bury, 96 | 2.4 shares under the checksum rule |
| bloat-early, 48 | 182 kB recorded |
| aimed-delay, 96 | 16 shares under the checksum rule |
| glutton, 24 | 7.4 floors under the seal, and 10.1 under the checksum rule. At this size the old core took up to 5.5 and 10.3 |
| hog, with no fast path, 24 | 25 to 38 floors, where silent liars cost 5 to 9 |
| `squat-100`, real processes | all done, in 2.0 floors |
| `attack-100`, real processes | all done within 58 MiB and 1.1 copies on disk; 3.3 floors under the seal, 3.4 under the checksum rule, 2.0 under the quorum |

Two attacks came from reading the backstop, and neither did harm. `ration` lets the liars' part out in bursts that just reset its count of lean
periods; it cost at most 2.0 floors. `spoon-feed` makes every circle fruitful, so that the limit never grows; it was tried only on links that need no longer limit.

The backstop's tests play nights that had defeated simpler rules in a prototype. For these the simpler rule was planted, to place the test's limit:

| Simpler rule | Figure | With it | Without | Limit |
|---|---|--:|--:|--:|
| the limit doubles whenever a visit is late | floors | 22.7 | 7.4 | 12 |
| read only when nothing at all is gained | floors | 8.2 | 4.0 | 6 |
| a forgery that is found out is missing | shares | 0.66 | 0.03 | 0.3 |
| visitors are not paced | times as long | 2.2 | 1.5 | 1.8 |
| any long stall closes the swarm | copies abroad | 15.8 | 12.3 | 14 |
| any vote pays a debt | times the reads | 1.15 | 1.15 | 1.3 |

The last test does not tell the two apart, probably because one read of a disputed piece exposes all the liars at once. For the other tests nothing was planted.
