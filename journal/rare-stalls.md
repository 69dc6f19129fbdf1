# Three rare stalls, with seats and followers

Three simulated nights ran out of time at 560921d7. None was a deadlock: in each, one node still gained
one to four pieces every 10 s. The checker and the nights' limits are unchanged. Each night is now a test
in `internal/sim/rare_stalls_test.go`, which failed before its mend.

## A full downlink calls for more tables

    mete-lab sim --seats --followers 12 --seed 530000886    # and 530003094

The error names peer 0, which holds every piece. It was only waiting, rightly, for a partner that had not
finished: node 12 in the first night, and 29 in the second. Each has a downlink of 2 kB/s.

A queue on the downlink makes a node hungry, and makes its neighbours look silent. So it dialled about once a
second. Each new link begins with the whole table of seats, which lengthened the queue, to 20 s at node 29.
Members of a roster keep fewer links when flow control finds the downlink crowded. The search for open links
ignored that signal.

Now a node with no roster, a crowded downlink and at least three links seeks no more neighbours. It still
dials its importers, visits when stalled, and bridges.

| Change | Node 12 is done at | Node 29 is done at |
|---|---|---|
| None | over 15m20s | over 16m24s |
| Only shorter answers to beats, from nodes with a copy | 7m47s | over 16m24s |
| No seeking and no bridges while crowded | 3m59s | 4m17s |
| Both of those | 3m08s | 3m14s |
| **No seeking while crowded, but bridges** | 4m39s | 4m43s |

Bridges cost half a minute here. They stay because the sides of a healed partition meet through them.

Not changed: every finished partner calls the straggler every 5 s, which came to three calls a second at
node 12. Followers of a roster still seek while crowded. Their new links carry no table, and liars
among their neighbours could fake the signal.

## A follower on a drip from the liars near it

    mete-lab sim --followers 24 --places --seed 520001140

Follower 33 is the only one in its zone, and all six members of its region lie. Its two neighbours, both
liars, fed it three or four pieces every 10 s from the start. So it had no better period to compare with: it
never stalled, and made no visit. Nobody told it of a finished node, so it did not probe either. The blind probe
at ten minutes is for nodes that are not yet half-way, and it was just past that. At that pace it would have
finished at about 19 minutes, where most nodes took half a minute.

By the code, that probe would not have helped anyway. It lasts 10 s, a follower visits the nearest members
first, and the tour began afresh after each period in which the drip went on.

Now, where members may lie, a follower makes the blind probe if the rest would take over two minutes. The probe
lasts, and keeps its place in the tour, until it has begun ℓ+1 visits. Follower 33 is done at 10m37s, after
nine visits. The cost is ℓ+1 visits by each unfinished follower at 10, 20, 40 minutes and so on, one at a
time. That cost has not been measured in a large crowd.

Considered, and not built: letting any follower that is short of links roam. That would act sooner, but small
honest zones would keep links to other zones.

Such liars could still hold a follower back for the first ten minutes, until [a later mend](circles-of-liars.md). Still open: a callee can make a follower
keep a link that it dialled only for addresses, in place of its old link to that callee.
