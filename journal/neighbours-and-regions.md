# Rings for neighbours, and exports for regions

## The problem
When uplinks are as narrow as downlinks, the fleet reaches its floor only if every uplink is always busy. With
neighbours picked at random, some peers have twice the links of others. And a piece should cross to each region once.

## Options
These were weighed on paper, and only the last of each pair was built.

*Random neighbours, or seeded rings.* On a ring each peer dials the next that answers, so in-degree equals
out-degree even with 30% dead, and nobody has to agree on who is dead. The price is that neighbours are
predictable. A peer passes over a useless one, and calls strangers when starved.

*The first peer of a region in a piece's order imports it, or a fixed partner of its reader does.* The first
is what the design began with. But that importer has no link to the reader. It must wait until the piece
happens to reach one of its two far neighbours, which may be at the very end, and the piece must then cross a
whole region. With a partner, a piece is in every region a round trip after it is read, and far links carry
offers for 1/k of the pieces instead of all.

## Measured
The least possible is 2 copies between three regions. `quiet` has 2.1 to 2.2 with headers and gossip, and
2.3 with 30% killed or paused. Under the quorum rule each region has readers of its own, and nothing is
exported: 0.2 to 0.4 copies with 80 peers.

## What failed
If an exporter died after its neighbours had a piece but before its importers did, the next reader took over the
export only if it held the piece at the moment that it came to suspect the first. It now also does so on receiving it.
The fallback, where missing pieces age until someone fetches them from abroad, was first meant to follow how long
the *peer* had starved. On a night that the vault paces, every peer starves all the time, and all would have fetched from
abroad. The age belongs to the piece.
