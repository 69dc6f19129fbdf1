# Exports between zones

*5 January 2027. Where nobody lies, the zones of a region of 64 peers or more export to each other as regions do.
Otherwise one ring runs through the region, as before. This stands.*

## The problem

That ring's links are asked for any piece that no nearer neighbour has, which is not the same as one that the zone lacks.
So a twentieth of all traffic crossed between zones: [by the forecast](whole-bill.md), 33 copies for 800 peers in nine zones, where six would do.

## The options

Each peer dials an importer in every other zone, and offers it what it read or imported. The same few lines now
lay out both levels. Here are 216 simulated peers in three regions of three zones, on two seeds: floors, then copies between zones.

| Night | One ring | Exports | Exports until a neighbour fails (`754fec9`) |
|---|---|---|---|
| `quiet` | 1.04, 1.05; 14.3, 11.6 | 1.04, 1.05; 7.7, 7.8 | |
| `withhold`, under a seal | 1.31, 1.32; 20, 23 | 1.31, 1.32; 16, 16 | |
| `all`, under a seal | 1.34, 1.31; 21, 22 | 1.41, 1.44; 23, 22 | 1.35, 1.36; 36, 37 |
| `mixed`, under the checksum rule | 1.38, 1.23; 17, 17 | 1.30, 1.44; 21, 20 | 2.02, 1.59; 32, 25 |

The last column is from a later commit, at which one ring took 1.33 and 1.31 on `all`, and 1.78 and 1.53 on `mixed`.

A piece now passes two importers, and either may be a liar. That cost up to a tenth more time under attack. Opening all links
at the first sign of trouble won some of it back, for two thirds more bytes. We wanted the saving only if it was free, so it is for
the crash declaration alone. A fleet that declares liars can name each zone a region, and `mete plan` says when that pays.

Small regions keep the ring too. Nine peers in nine zones took 1.16 floors with exports against 1.03, and saved nothing.

## A wrong guess

That the rule for asking was all that mattered. One region of 66 still sent 3.9 copies between its three zones, against 4.7 with the
ring and two at the least. A link that is asked only for exports is nearly always idle, and idle links hedge. Without that it was 2.3.
The table is from before this mend.

## Real processes

The lab's quiet night with 216 peers sent 7.1, 8.3 and 8.8 copies between zones, against 12.3, 12.9 and 14.3 with one ring. The machine was overloaded,
and the times followed its load: 1.28, 1.50 and 1.70 floors, against 1.25, 1.28 and 1.59. So only the simulator says that it costs next to no time;
with 288 peers, of which three in eight die, it took 1.02 against 1.00.
