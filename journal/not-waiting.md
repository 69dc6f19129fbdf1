# Not waiting for the dead

## Short jobs
`smoke` has 3 s of data and one absent peer, and took 7 to 9.5 s: the links idled through most of `--patience`. A refused dial would be a quick hint, but only a few peers dial the absent one,
and it is just as true of a peer that starts late. So silence is now tolerated for as long as the rest of the job would take, and no longer. Long jobs keep their whole patience until their last seconds.

That wait needs a lower limit, or live peers are suspected. We tried two, in quiet simulated fleets of 8 to 48:

- With an eighth of the patience, or twice the usual age of gossip, up to 16% of the peers read a piece too many.
- With a quarter, or three times, 2 peers of 7,200 did, against 1 before the change. This was kept.

With a third of 60 peers starting 2 and 5 s late in a 15 s job, the worst peer read 0.72 shares, before and after.

| `smoke`, five seeds, in turn on a busy machine | Seconds |
|---|---|
| libtorrent | 4.5, 5.5, 4.6, 4.8, 4.3 |
| mete | 3.5, 5.7, 3.8, 4.6, 4.5 |

That is level, or a little ahead. In the one slow run that we read, the rest was the vault's `Retry-After`, which mete obeys, also for its first request.

## The busiest uploaders, and a region's importers
We asked whether killing the peers that matter most would hold the fleet up. The lab picks them by the bytes that its relay has counted, when a fifth of the data is saved. Every peer imports, so "the importers" are the busier half of one region.
90 peers, 70 to 200 ms between regions, a floor of 30 s; seconds to the last done, on three seeds:

| Scenario | At first | Now |
|---|---|---|
| `nobody-killed` | 33.6 | 33.4, 33.4, 33.8 |
| `busiest-killed` | 35.0 | 33.5, 33.5, 33.6 |
| `importers-killed` | 36.5; 35.4, 35.4, 35.7; 32.9, 34.8, 35.1 | 32.8, 33.1, 33.3 |

At first the last seconds went on one or two pieces that were missing from a whole region. Each had fallen to a reader there, which saw it offered abroad and so did not read it. Nor did it fetch it, since nobody was exporting it. It now does.

## A late crash
60 peers paced by the vault, six killed and three paused 10 s into a 14 s job: the worst of the others took 1.33 times the floor, and 1.24 with the shorter patience. The rest was exporters
waiting for the link to a paused importer to time out. They now turn to another importer as soon as they suspect theirs, which gave 1.08.
