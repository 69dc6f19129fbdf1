# A region that waits for one importer

## The problem
On [separate machines](real-machines.md), a region that had a slower member, or had lost some, sat at 97 to 99% for 2 to 4 s while the others finished.

The simulator did not show this at first. With 24 peers in three regions, a member at 0.6 of the others' rate had imported everything by 12 s of 15. It showed with nine peers, or with a member at 0.3.
Counting twice a second what each region lacked, and what only its slow member had, gave three causes:

1. Fetching from abroad began only once a peer had gone hungry for a second, and then waited for 2 s more. An importer that delivered over an eighth of the usual rate kept that from beginning at all.
2. An offer from the slow member counted as "nearby", though its uplink needed ten seconds for what it alone held.
3. Where no peer may lie, a piece that had been asked of a member who then lost power was asked of nobody abroad for 5 s.

## What each change gains
Simulated, under the crash rule, with 100 ms between regions. A figure is the last fast peer's time over the 15 s of one copy, for two seeds. It can be below 1, as the simulated vault does not use the downlink. Each column adds to the one before.

| Night | Before | Start counting when 4 s of supply are left | Ask others when a link is silent | A member that is 1.5 s behind hides no offer |
|---|---|---|---|---|
| 24 peers, one at 0.3 | 1.49, 1.39 | 1.09, 1.07 | | 1.09, 1.07 |
| 9 peers, one at 0.6 | 1.23, 1.24 | 1.01, 1.03 | | 0.97, 0.97 |
| The same, in pieces of 8 kB and not 36 | 1.58 (one seed) | 1.58, 1.58 | | 1.08, 1.06 |
| 9 peers, one frozen at 7 s | 0.99, 1.13 | 0.97, 0.98 | 0.97, 1.05 | |
| The same, at 11 s | 0.93, 1.09 | 0.94, 1.08 | 0.93, 0.95 | |
| 24 peers, no fault | 1.06 (one seed) | 1.06, 1.02 | | 1.06, 1.02 |

With 5 of 24 frozen at 7 s, the first two changes gained nothing over ten seeds: 1.03 to 1.12 before, and 1.03 to 1.16 after. The last peers there are short of neighbours, not of imports.

## What it costs
A night with no fault moves as many bytes between regions as before. The nights above move 2.03 to 2.31 copies, where they moved 2.0.
`mete-lab sim --night uneven` is the worst, as a quarter of its uplinks are an eighth as wide. Over twelve seeds it went from 1.41 floors to 1.35, but **from 3.1 copies between regions to 3.8.**

| Tried against that, without the third change | Copies; floors | Why not |
|---|---|---|
| Nothing | 3.8; 1.34 | |
| Peers whose own uplink is limited do not look ahead | 3.7; 1.34 | No gain |
| A late neighbour's offer still counts until the peer is hungry | 3.4; 1.34 | It is the opposite of the third change |
| Each piece falls to exactly one peer, in place of a random draw | 3.7; 1.32 | No gain |
| That, and no second peer joins in before it is hungry | 3.2; 1.35 | The first night above went back to 1.39, 1.18 |

Silence is measured beyond two of the peer's round trips. Without that, `--night busy` went from 3.18 floors to 3.32; with it, to 3.20.

Not built: having a slow importer fetch its imports before anything else. That would not help where its uplink is the limit, or where it is dead.
