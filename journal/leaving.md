# When a peer may leave

Two timers used to decide it, and the simulator beat both.

**Five seconds after a wrong hash.** A peer needs the others to find out that a checksum or a seal is wrong: their
pieces and claims, or their word on which piece to look at. A peer that knew used to stay five seconds. In the simulator's seeds 602726 and 968474 delays were seconds long,
so those who knew had left too soon, and the rest waited for ever.

Now that verdict ends in a farewell, as being done does, and the peer serves until everyone has signed one. It reports
the error at once, so nobody has to wait for the exit to hear of it. Nobody takes another's verdict on trust: a farewell says only
"I need nothing more". A peer also records which piece broke the seal, or it could not find it again after a restart with the fleet gone.

The price: with a peer down for good and no `--linger`, the others never exit, as on a good night. Other failures, such as
more liars than were declared, have nothing to teach the fleet, so they exit at once and sign nothing.

**Three to six seconds after the last farewell.** A peer that had everyone's farewell used to stay that long, to pass them on. But a farewell is offered, asked for and sent, so it needs three one-way delays.
We ran ten nights for each row, with two regions and one peer a minute late, and counted those that left a peer waiting for ever, its copy complete:

| Peers | One-way delay | Stay 6 s | Stay until the neighbours have every farewell |
|---|---|---|---|
| 3 | 2 s | 3 | 0 |
| 3, 5 and 8 | 3.5 s and 5 s | 10 each | 0 |

A pulse now says whether its sender has every farewell. My first test of this had no late peer, and passed without the fix:
when all finish together, all wait together.

Of 20,908 nights picked for slow links or a wrong hash, seed 5250710 still failed. A peer lost power before its farewell was out, came back with
all of them on its disk, and left while its first dial was being answered. It now waits for such dials. What is left: a peer that nobody
has a link to, or is dialling, misses the end, and serves until it is stopped.

**The simulator got stricter.** A peer that has failed must now learn that the fleet has, nobody may leave before all have a verdict,
and peers leave on nights with a wrong hash *and* faults, which were not drawn before.

## Replayed farewells (2027-01-05; this stands)

A second run of one version is the same job. A liar could hand round the farewell that a late peer had signed in the first, and the fleet left without it.
[rebuilt-core](rebuilt-core.md) had looked at three mends and built none. These were weighed again, by argument:

| Option | Why not |
|---|---|
| A time in the farewell | A run that follows at once falls inside any allowance for skew |
| Ask each peer in person before leaving | 320,000 handshakes at 800 peers, and the last cannot ask those that have gone |
| A few wardens for each peer, who alone ask in person | The late peer finds some twenty to serve it, which is no quorum |
| **A second farewell, over the hash of everyone's nonce** | Built |

That one had been turned down because a peer that loses its disk gets a new nonce, and would wait for ever. So farewells are numbered, the latest replaces the rest, and a peer
signs again whenever its hash of the nonces changes. It accepts any hash that it has signed itself, so the word of those who have left stays good. A peer that lost its records
may sign two under one number; one that is kept waiting therefore signs again, at gaps that double. A liar can spoil the hash, but it could always have kept its farewell back.

The price is one more round of gossip after the last peer is done. Fleets that declare no liars skip it.
