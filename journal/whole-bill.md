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

## What we had not expected
- Zones, not regions, are the larger part. One ring of five runs through the whole region, so what crosses grows with the fleet: by the formula 33 copies for 800 peers.
  Calling each zone a region took 144 peers from 13.2 copies across borders to 9.0, and the plan now suggests that. The swarm should do it unasked.
- Priced fairly, with parts of 8 MiB and a replica in each region, a direct download from S3 costs 800 peers $3.13. mete costs less only with one zone in each region.
  The plan says so. With no replicas the direct download costs $428.

## Wrong guesses
The first model imported a quorum's piece into each region with fewer than four readers, since that is when it is offered. It forecast 5.9 MB where
20 peers moved 0.9: near neighbours are asked first. The twentieth was first a tenth, from the simulator, and was 32 to 72% too high for real processes.
