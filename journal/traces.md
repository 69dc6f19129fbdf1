# Cases that were seen, and then traced

Each of these was seen once or twice, and listed with no cause. The runs below shared four cores with other work.

## The last pieces of a fleet with no roster

**Mended:** [last-pieces-take-minutes](bugs/last-pieces-take-minutes.md). One replay of seed 572900085 stalled as before. Its record showed that about two members read every 20 s, and that half of them never read past their credit.
Two later replays drew other nights, since the draws follow the timing. So the case was rebuilt in fake time, with 24 `get`s for 36 slots, 1.5 MB that compress to about a tenth, and a partition for the first 12 s.

| Build | Seconds until all were done, in eight runs |
|---|---|
| Before | 13, 14, 14, 16, 44, 94, 94, 173 |
| After | 14, 14, 14, 14, 16, 17, 43, 51 |

The runs of 43 and 51 s are the rule's own wait of three periods.
