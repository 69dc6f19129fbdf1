# The whole bill

*5 January 2027. `mete plan` prices requests, listings and bytes between zones and regions as well as chunks. It stands.*

## The problem
The plan quoted $1.60 for 40 GB and 800 peers, by counting chunks alone. S3 does not bill chunks at all, and nobody had counted
what crosses between zones. The lab now counts both.

## Forecast and measured
The lab, on a quiet night: 20 MB, links of 8 Mbit/s, one run each on a loaded machine. Bytes are in copies of the dataset.

| Peers, regions × zones, rule | Requests: forecast, run | Between regions | Between zones |
|---|--:|--:|--:|
| 48, 3 × 2, crash | 1,525, 1,525 | 2.2, 2.1 | 4.5, 4.3 |
| 48, 1 × 3, crash | 1,525, 1,525 | | 3.8, 3.1 |
| 48, 6 × 1, crash | 1,525, 1,525 | 5.5, 5.2 | |
| 48, 24 × 1, crash | 1,525, 1,525 | 25.3, 25.3 | |
| 48, 3 × 2, quorum | 6,108, 6,313 | 0.01, 0.2 | 1.4, 3.4 |
| 144, 3 × 3, crash | 4,288, 4,288 | 2.2, 2.3 | 11.4, 10.9 |
| 144, 9 × 1, crash | 4,288, 4,288 | 8.8, 9.0 | |

Requests follow from the layout, and `TestPlanIsBorneOut` holds them to the same margins as reads. **The figure for zones is fitted to these
very runs,** so they do not test it. It is 1.1 copies into each zone, and a twentieth of each peer's data besides. The simulator gives up to twice
as much in large zones: 20 copies for 216 peers in three, where the formula has 9.4. Under the quorum rule the forecast is too low, as it leaves out
the claims and the pieces that cross although they need not. A bad night is given a quiet night's crossings.

## Checked again, after teams and passes
The same set-up, with the formula as it was fitted above.

| Peers, regions × zones, rule | Chunks: forecast, run | Requests | Between regions | Between zones |
|---|--:|--:|--:|--:|
| 48, 3 × 2, crash | 20,000, 20,000 | 1,763, 1,763 | 2.2, 2.1 | 4.5, 4.4 |
| 96, 1 × 3, crash | 20,000, 20,000 | 3,526, 3,526 | | 5.4, 5.7 |
| 48, 3 × 2, seal | 20,102, 20,750 | 1,816, 1,870 | 2.2, 2.2 | 4.5, 4.0 |
| 96, 1 × 3, seal | 20,299, 20,203 | 3,736, 3,640 | | 5.4, **8.6** |
| 48, 3 × 2, quorum | 320,720, 320,486 | 7,488, 7,718 | 0.01, 0.2 | 1.4, 1.5 |
| 96, 3 × 2, quorum | 381,440, 381,148 | 17,478, 17,744 | 0.0, 0.5 | 2.5, 2.3 |
| 48, 3 × 2, checksum | 20,720, 21,637 | 2,483, 2,577 | 2.2, 2.3 | 4.5, **6.0** |
| 48, 1 × 3, checksum | 20,720, 20,706 | 2,483, 2,495 | | 3.8, **6.3** |
| 96, 1 × 3, checksum, twice | 21,440, 21,424 and 21,434 | 4,966, 4,976 and 4,970 | | 5.4, **10.1 and 10.7** |
| 96, 1 × 2, checksum | 21,440, 21,421 | 4,966, 4,978 | | 3.5, **7.1** |

Under the checksum rule all five runs fit an eighth in place of the twentieth, so the plan now uses that.
Two further runs tested it: 10.4 forecast and 9.8 run for 72 peers in 2 × 3, and 10.8 and 10.1 for 80 in 1 × 4.

On S3 the LISTs, the other requests, and under a seal the reads are held to the plan by `TestWhichRuleHashedPartsAllow`, and an idle fleet's by `TestAnIdleFleet`.

**The forecast failed once on a starved machine,** with reads at 1.16 times the plan's, and its log was lost. That is just what the seal's case comes to if sixteen peers
read each page of the table, and a peer that had starved for two seconds began to do so whatever `--patience` said. On one core, under the race
detector, four runs read 4,113 to 4,258 chunks for a plan of 4,083. With that wait scaled by the patience, four read 4,083. The test is as it was.
Its silent nights can still fail on a machine that stretches them twentyfold: there they reached 1.23, where the limit is 1.25.

## What we had not expected
- Zones, not regions, are the larger part. One ring of five runs through the whole region, so what crosses grows with the fleet: by the formula 33 copies for 800 peers.
  Calling each zone a region took 144 peers from 13.2 copies across borders to 9.0, and the plan now suggests that. The swarm should do it unasked, and where nobody lies [it now does](zones.md).
- Priced fairly, with parts of 8 MiB and a replica in each region, a direct download from S3 costs 800 peers $3.13. mete costs less only with one zone in each region.
  The plan says so. With no replicas the direct download costs $428.

## Wrong guesses
The first model imported a quorum's piece into each region with fewer than four readers, since that is when it is offered. It forecast 5.9 MB where
20 peers moved 0.9: near neighbours are asked first. The twentieth was first a tenth, from the simulator, and was 32 to 72% too high for real processes.
