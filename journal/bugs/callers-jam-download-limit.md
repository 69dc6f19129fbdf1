# Many callers starved a peer that had --download-limit

**Found by** a model that tried to correct the outside check of [liar-jams-rate-limits](liar-jams-rate-limits.md).

**How it showed.** While 58 members called once a second and sent junk, ten seconds' worth of data took 135 s.

**Cause.** Every link got a turn at the limit, so an honest one got one turn in 59.

**Fix.** The links that a node has dialled may also pass the queue, with up to half of the limit. The same sync takes 30 to 36 s. The upload limit works alike.
Letting only four callers wait at a time was tried first, and gave 110 s, probably since a turn of junk is much longer than an honest one.

**Cost.** Liars that the node itself dials share in that half, until it drops them.

**Tests.** `TestCallersTakeAtMostHalfOfTheDownloadLimit` in internal/fleettest, and `TestDialedLinksPassCallersWithinTheLimit` in internal/mesh.
