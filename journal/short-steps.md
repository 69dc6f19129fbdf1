# Short steps

*5 January 2027. Whatever walks every piece does so a slice at a time, by a count of work and not by a
clock. The core keeps its one lock, and checks signatures under it. This stands.*

## The problem

Every link waits while the core steps. With 10,000 peers and 1 TB the advisor's survey took 0.4 s.
That was known from one core with no links, so nobody knew what else there was.

## The benchmark

Simulating 10,000 cores takes 20 GB for a tiny job. So `internal/protocol/scale` plays one, through a
whole night, beside four real neighbours into which the rest of the fleet's pieces and claims are poured.
They speak whatever the protocol is that day. Half-way all links break. In the bad night three peers
in ten fall silent, nothing comes for a minute, and the checksum fails.

    go test ./internal/protocol/scale -run - -bench . -timeout 1h

| What it found | Longest step | Mend |
|---|--:|---|
| A stalled peer tried every duty at every tick, and walked ever more readers for each | it never finished | Readers looked at are counted, and a step stops at 40,000 |
| The survey | (0.4 s, from before) | The same count; each slice is merged into the queue |
| The backstop's plan | 138 ms | 2,048 pieces a tick |
| The gate of the passes, after a checksum failed | 248 ms | It stops once the answer can fall no further |
| The search for withholders, quadratic in them | 10 ms | A set |
| The backstop asked, at each event, whether anything was lacking, past all that was held provisionally | a few ms, each time | It starts from the last that was |

Three more were mended from reading the code, before the benchmark got as far: a page of the seal, which
holds 100,000 roots; a checksum's match, which settles every piece; and the passes' look at what is left.
A match is taken in slices without a new state. The file stays pending, and asks for a `Hash` that adds
nothing, until no piece is left to learn. So to the rest of the core it is only a hash that took longer.

**One of those mends broke a promise.** `Complete` did not wait for the roots that a page had yet to give,
so a bad read of a late piece could have been published without being held against the seal. A review found it a few
minutes after it landed, and now it waits. Whoever puts off work in `verify` must ask what else assumed it done.

Under the checksum rule the core also took 137 MiB, when each of 320,000 pieces was signed in a batch of its own.
Fleets of over 4,000 now get 16 pieces a peer under that rule, not 32. A dead peer's work scatters less evenly for it; we did not measure by how much.

A job of up to about two thousand pieces still does each of these in one step. That is nearly every simulated
night, and all of the exhaustive search, so `TestWorkThatGoesInSlicesEnds` plays some larger ones.

## What it costs

Advice is later. A survey of 40 GB takes about 3 s where one reader is enough, and several times that under the
quorum rule, so a dead peer's work is taken up that much later. The backstop's queue is by rank only within each slice.

## Not done

- **Signatures outside the lock.** One takes 50 µs, and a message has one. They never made a long step.
- **A clock for the slices.** The simulator could no longer replay a night.
- **The gate** is still worked out in one step, and is most of the longest that remain.
- The benchmark has no liars, no farewells from the fleet, and no visitors. Opening a disputed piece hashes
  it under the lock, which for 8 MB is some milliseconds.

[scaling.md](scaling.md#one-core-at-the-true-size) has the figures.
