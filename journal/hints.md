# How peers guess who is dead

## The problem
Takeover needs a guess at who is gone, early enough that orphaned pieces are read while the links still have other
work. The first design drew it from claims. But under the crash and seal rules claims prove nothing that the connection or the
hash does not, and signing them costs every peer k signature checks a round.

## Options
1. *Wait until a piece is missing.* No gossip at all, but each dead reader in a row costs one more patience, at the end,
   with the links idle. Kept only as the fallback, for peers that look alive and do nothing.
2. *Flood "X is down", and let X refute it.* Free on a quiet night. A cut-off minority would find its suspects one
   timeout at a time, and spend its credit before noticing that it is the one cut off. And a liar can accuse anyone.
3. *Gossip heartbeat counters.* A liar can jam a counter with a value from the future, and so make an honest peer look dead.
4. *Gossip ages*, a byte for each peer, merged by taking the younger. A liar can make the dead look alive, which costs
   time, and cannot make the living look dead, which would cost reads. A partition ages the whole far side at once.

We built 4 with 1 behind it; 2 and 3 fell on paper. Ages have one trap: time in transit is not counted, so word of a dead
peer can circle without ageing. Each pulse carries the sender's clock, and the receiver adds the time that it was queued.
The same numbers give the round trip for the request window.

## Measured
With 30% of 200 peers absent and the vault setting the pace, every peer suspected exactly those 60 by 15 s. The fleet read the n chunks 1.00 times,
and the worst peer read 1.23 shares.

With `--patience 0` everyone is suspect, and only the gate decides. 80 peers then read the chunks 1.01 times and the worst 1.23 shares, in 1.12 times the floor.
We had expected about 1.2 times the chunks. But the gate lets second readers start so late that most of what is then lacking really has no live first reader,
and the rest is already on offer from a neighbour.

## What we got wrong
Under the quorum rule a quiet night needs every one of the first 26 readers. On a loaded machine one peer of 200 had read 11.9 shares
when the median had 16.3, and the whole fleet sat at 97% for ten seconds. It was alive and signing, so no hint fired. Two changes: reads
now overlap by the vault's latency as it is under load, not at its best; and up to 2% of the fleet may be replaced merely for being slow.
More than that is left to set the pace, since treating a third of the fleet as silent would multiply the bill by five.

The cost is k bytes four times a second for each peer. It is the first thing that grows with the fleet; see [scaling.md](scaling.md).

## The rules in detail

A peer reads a piece on credit when too few readers are ahead of it, not counting **suspects**. A
peer is suspect if nobody has heard from it for `--patience`, if it has far less to show than the
typical peer, or if it is exposed. The patience stretches with the measured round trips, and a peer
that has never been heard from is not suspect while the fleet is still starting. A member whose
port refuses calls is [suspected sooner](takeover-and-alarms.md#the-rules-in-detail), and a slow one
[hands reads to its neighbours](slow-members.md#the-rules-for-uneven-fleets-that-grew-from-this).

A peer that suspects far more than f others is probably cut off, and spends no credit. A peer that
receives nothing and has nothing to read presumes that 1, 3, 7 and so on more readers have failed,
one patience apart. It does so sooner near the end of a job, or if peers may lie and its neighbours
are alive but have nothing to give. A neighbour's offer postpones a read for about as long as the
read would take.

Under the checksum rule a peer takes a piece on the claim of the reader whose turn it is. After a
lie the fleet makes [**passes**](../docs/design/scheduling.md#finding-a-forgery), and in each pass one more reader reads and signs every piece.
