# Flow control

*This stands for pieces of up to 32 KiB. Longer ones travel [in parts](true-pieces.md).*

A link's *window* is how much may be asked of it at once: what its round trip holds at the rate seen, and a constant more. Runs are the outside harness's, up to five at once on 32 cores.
Each figure is one run, and is the median or the worst peer's time over the floor.

## The problem
With processors to spare, `thousand` still took 1.17 at the median. The window had a further term, for the time that requests spent queued, which was there for the sake of thin uplinks. But most of that
queue is made of other windows, so the term fed on itself.

A row that begins in lower case varies the last one that begins with a capital. The *beat* is explained in [processor-cost](processor-cost.md).

| 150 peers, 4 Mbit/s, 12 MB, pieces of 2.5 KB (from `9c04502`) | Median | Worst |
|---|---|---|
| With the term for the requests' delay, and a constant of 16 KB | 1.12, 1.13 | 1.16, 1.17 |
| with BBR | 1.15 | 1.19 |
| with a constant of 10 KB; of 24 KB | 1.10; 1.20 | 1.13; 1.44 |
| with a beat of 50 ms at most; with none | 1.18; 1.23 | 1.26; 1.35 |
| asking again when half the window is free; an eighth (rather than a quarter) | 1.11; 1.16 | 1.14; 1.25 |
| without stragglers widening their windows | 1.24 | 1.48 |
| Without that term | 1.08, 1.08 | 1.09, 1.10 |
| **With the term only for the part of the outgoing queue that is beyond twice the incoming one** (`754873e`) | **1.08** | **1.10** |
| that, asking again when half is free | 1.13 | 1.16 |

The last form keeps the term for a peer whose own uplink is the cause. On `uneven-links` cut to 80 peers and 40 MB, it took 1.46 and 1.54, against 1.59 and 1.59 before.

With the term mostly gone, the constant must be large enough for two pieces, as it once was:

| 100 peers, 16 Mbit/s, 50 MB, pieces of 16 KB | Median | Worst |
|---|---|---|
| Old term, 1¼ pieces | 1.10 | 1.13 |
| New term, 1¼ pieces | 1.16 | 1.26 |
| **New term, 2 pieces** | **1.08** | **1.11** |

At full size, `quiet` went from 1.07 and 1.09 to 1.04 and 1.06, and `four-million-chunks` from 1.08 and 1.11 to 1.03 and 1.05. None of these runs had long round trips.

## Congestion control
*5 January 2027: mete now leaves it to the host.* It used to ask for cubic on every socket, because of the row for BBR above and one in
[stragglers](stragglers.md). Those runs had no loss, which is what slows cubic on a long path, and the choice is the operator's. The figures were not
taken again: older ones that name no congestion control may have had cubic forced.

## Wrong guesses
That links idled because windows were too small: with the old term, larger ones were worse. And that BBR's pacing was what made packets dear: a peer's processor time was
0.33 s with it and 0.35 s with cubic.

## Small pieces on quicker links
We halved the dataset of `checksum-quiet`, only to have a shorter run. That halved its pieces to 8 KB, and made it a tenth slower. A dump of the links showed windows of 16 KB and answers after 100 ms:
160 KB/s from each of eight neighbours, on a link that carries 1,900. The beat is chosen so that a link moves less than its window in one beat, but an answer takes two.
The constant now grows with the link's speed, up to 32 KB. At 4 Mbit/s, and with pieces of 16 KB or more, it is as before.

| 200 peers, 16 Mbit/s, 50 MB, an idle machine | Median | Worst |
|---|---|---|
| `1e534b4` | 1.12 | 1.15 |
| After the work on [uneven links](uneven-links.md) | 1.18 | 1.22 |
| **With the larger constant** (`c29c63d`) | **1.07** | **1.09** |

No scenario had that mix of link and piece, so none had shown it. We first blamed the calls for more neighbours, and switching those off gained little.
