# Zones and racks

*8 January 2027. Where no peer may lie, large zones export to each other as regions do, and the near rings stay in the rack.
Among liars the layout is as it was. This stands.*

## The problem

One ring ran through each region, and its links were asked for any piece that no nearer neighbour offered. That is not the same as a
piece that the zone lacks, so a twentieth of all traffic crossed between zones: [33 copies for 800 peers](whole-bill.md), where six would do.
A roster could not name racks, so most bytes also left their rack, whose uplink is often a fifth of its hosts' links together.

## The design

Package `place` cuts the fleet into *sites*, for `swarm` and `plan` alike; [the protocol](../docs/design/protocol.md) has the rules.
A site takes the part that a region had, and a rack the part of a zone. No message changed, and nothing outside the fast path.
The map answers for any place, so a node that is on no roster can use it too.

The least sizes are not tuned here. 64 for a region is from `b54cbc4`, where nine peers in nine zones took 1.16 floors with exports
against 1.03. 16 for a zone and 8 for a rack are guesses.

## What each change gains

Simulated: 216 peers in three regions of three zones, quiet, one seed. Copies between zones include those between regions, and 8 is the
least. They count messages too, which weigh beside the simulator's pieces of 4 kB: "2" copies between regions measure 2.7 to 2.8 in every row.

| | Floors | Copies between zones | Bytes that leave a rack |
|---|--:|--:|--:|
| No racks: before | 1.04 | 17.1 | |
| Sites, which export only what they read | 1.15 | 10.7 | |
| And importers pass on to the other sites | 1.04 | 9.4 | |
| Racks of 12, oversubscribed five times: before | 1.31 | 14.0 | 24% |
| Sites alone | 1.17 | 9.4 | 22% |
| Rings by rack alone | 1.03 | 15.8 | 12% |
| Both | 1.03 | 9.4 | 10% |

Rack rings go on into the zone once the rack has nobody left. With 11 of a rack's 12 dead, among 48 peers, that took 1.28 floors down to 1.13.

## What it costs

Without racks, before and after. There are 72 peers in three zones of one region, unless it says otherwise.

| Night | Seeds | Floors | Copies between zones |
|---|--:|--:|--:|
| `dying` | 3 | 1.064, 1.073 | 4.0, 2.3 |
| A fifth die after they have read | 3 | 1.056, 1.064 | 4.9, 2.5 |
| The same, 132 peers in two regions | 2 | 1.053, 1.061 | 9.4, 6.1 |
| `uneven` | 10 | 1.247, 1.260 | 9.8, 2.7 |
| The same, 132 peers in two regions | 6 | 1.296, 1.324 | 21.3, 6.5 |
| `slow-start` | 2 | 1.489, 1.478 | 7.2, 2.6 |
| `slow-disks` | 1 | 1.055, 1.064 | 5.5, 2.4 |
| `thin` | 1 | 1.042, 1.040 | 6.2, 2.7 |
| `long-pieces`, 66 peers | 1 | 1.130, 1.032 | 5.6, 2.0 |
| The vault sets the pace | 2 | 1.122, 1.110 | 18.0, 2.5 |
| Zones of 60, 28 and 8 | 1 | 1.058, 1.059 | 5.1, 3.3 |

The worst mean is 2.2% slower. Single `uneven` nights differ by up to 9%. Naming racks is not free if their uplinks are wide:
`uneven` with 48 peers took 1.28 floors against 1.20, on two seeds.

## What failed

- **Sites among liars.** With 72 peers, `withhold` under a seal took 1.34 floors against 1.32, for 2.5 copies against 8.5, and `mixed` under
  the checksum rule was faster, 1.31 against 1.38. But `all` took 1.91 against 1.61, on four seeds. So such fleets keep whole regions, and
  `mete plan` still says when naming each zone a region would pay.
- **Racks among liars.** `withhold` with 48 peers gained behind narrow uplinks, 1.37 floors against 1.50, and lost behind wide ones, 1.36 against
  1.31. The roster does not say which a fleet has, and we would not slow any fleet with liars by over 3%. This is worth another try.
- **No hedging between racks** changed nothing: 1.031 floors against 1.030, and 9.8% of the bytes in both.
- **A thin importer that hands its imports to a relay** changed none of six `uneven` nights.

## Checks

`mete-lab sim --places` draws uneven regions, zones and racks, and faults of whole ones, on top of the usual nights and liars. Seeds 1 to 4,000
kept every promise. Their fleets have 8 to 24 peers, with the least sizes lowered to match. Places have their own flag so that recorded seeds
keep their nights: seeds 1 to 60 have the fingerprints that they had.

Eleven planted bugs break the new rules. One escaped at first: asking another rack for what this one offers took the bytes that leave from only 14%
to 15%, because the narrow uplink held them back. Behind a wide one it is 9% to 16%, so a test has that too.

## Real processes

These are from the outside checks, on eleven cores that other work kept busy. The earlier release refuses racks, so it was given the same hosts without them.

| Night | 991d55c: floors; copies between zones; regions | Now |
|---|--:|--:|
| 72 peers in three zones of one region, in racks of 12 oversubscribed four times | 1.29; 3.66 | 1.18; 2.16 |
| 216 peers in nine zones | 2.11; 17.83; 2.49 | twice none done by 2.5; 9.00 and 9.02; 2.45 |
| The same in such racks | not run | 2.48; 9.02; 2.46 |
| And at half the speed | not run | 57 done by 2.4; 9.34; 2.62 |

The goals of 1.4 floors and 9 copies were thus not shown there. With 216 peers the processors were over 90% busy and set the pace, and the other load
changed between runs. So we ran three builds by turns, twice, on the nine zones with a sixth of the data:

| Build | Seconds | Core-seconds a GB | Copies between zones |
|---|--:|--:|--:|
| 991d55c | 21.3, 22.7 | 21.0, 25.8 | 18.3, 17.8 |
| Just before this change | 22.5, 23.0 | 25.3, 25.1 | 19.1, 18.8 |
| With it | 23.7, 22.6 | 26.2, 28.5 | 9.7, 9.7 |

Where processors set the pace, the change may cost 1% of the time and 9% more of their work; two runs cannot settle that. Each peer has two
more links.

## On an idle machine

These are from 32 idle cores, with 991d55c and 8bc476d in turn, on the same three new seeds. The first run of 991d55c had 8% of its processors stolen.

| 216 peers in nine zones | 991d55c | 8bc476d |
|---|--:|--:|
| Floors | 1.39, 1.07, 1.06 | 1.07, 1.07, 1.07 |
| Seconds | 84.0, 64.4, 64.2 | 64.8, 64.9, 64.8 |
| Copies between zones | 16.60, 14.13, 14.68 | 8.47, 8.48, 8.45 |
| Copies between regions | 2.30, 2.16, 2.16 | 2.18, 2.18, 2.17 |

In racks, one run of 8bc476d took 1.08 floors, with 8.47 copies between zones.

## The rules in detail

The peers of a rack, or of a zone without racks, form a few seeded rings, and each dials the next
peer that answers. All peers
therefore have about the same number of links, however many are dead. A neighbour that gives little
is skipped, but keeps its link until the ring has another. Half of a peer's inbound slots are
reserved for the peers whose rings reach it soonest, which nobody can choose.

Each peer dials one **importer** in every other region and offers it only the pieces that it read
itself, so a piece crosses to each region about once. An importer may be slow or dead. So a peer that
is hungry, or is past half-way with under 4 s of supply left nearby, asks its distant neighbours for
all their offers. If a piece is then offered only there for 2 s, more and more of the region's peers
fetch it. The offers of a nearby member that is over 1.5 s behind do not count.

Where peers may lie, nearby offers take precedence over those of a distant finished neighbour only
until the peer has received nothing from them for 5 s. A finished peer that calls a silent one stays
until that one is done too.

Where no peer may lie, zones and racks count too ([why](zones.md)):

- A region of 64 peers or more is split into **sites**, unless it is under a sixteenth of the fleet.
  Each zone with 16 peers and a sixteenth of the region is a site, and smaller zones join the
  largest. A peer also dials an importer in every other site of its region, and offers it what it
  read and what it imported from other regions.
- One more ring joins the racks of a zone, and another the zones of a site. Their links are asked
  only for what no nearer neighbour offers. A rack of under 8 counts as unnamed. A peer that runs out
  of neighbours in its rack takes them from its zone.

Requests are pipelined, rarest piece first, and hedged at the tail. Where peers may lie, a neighbour
is served at once up to twice what it has given, and all who take more share a small budget. That
limit is lifted once the peer is done and either no requester has credit left or the peer was fed
too little to measure its uplink.
