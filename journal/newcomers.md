# Newcomers

**Problem.** `TestFleetChangesBetweenNights` failed once on a loaded machine: a newcomer read 146 of 400 chunks where
9 spot checks are allowed, with four finished peers up. For some hours nobody could repeat it.

## Reproducing it

Ten copies of the unchanged test on one core, beside twelve busy loops, failed that way in 21 runs of 60, with 21 to 191 chunks.
Pauses just as the newcomer starts told the causes apart (real processes, six runs each):

| Paused | Failed before | After |
|---|---|---|
| nobody; or one or all of the finished, for 0.7 s | 0 | 0 |
| one finished peer, for 2 s | 6 | 0 |
| all finished peers, for 2.5 s | 6 | 0 |
| the newcomer, for 1.5 s | 3 | 0 |

A new roster is a new job, so the others have inherited every byte and yet have signed nothing. They sign their own parts at once, and the
newcomer's after a patience. The newcomer decided once, after one second, whether to wait for that, and went wrong in two ways.

1. **Silence passed for a fresh night.** If no handshake had ended in that second, it read its part. That was so under every rule.
2. **It wanted a claim on every piece** as proof that the fleet had the data. Among five peers a piece has two readers, so one slow peer
   leaves those that it shares with the newcomer unclaimed. Under the checksum rule it never waited at all.

The first guess, that the second was too short, was half of it: no length would have helped the checksum rule, or a finished peer that had died.
The agent had no part in it. Which of the two caused the first failure is not known, as there is no log of it.

## The fix

A peer now waits, for up to a patience, while it has calls out and no neighbour has spoken. It then reads nothing, for up to two more, while every
neighbour says that it is done. A longer fixed wait was not tried, since every night would pay for it. Nor was believing most neighbours:
liars are often most of four. Here they must be all, and one honest peer at work ends the wait for good.

Simulated newcomers that read more than their sample before the fix, of 20 seeds, in fleets of 5 / 20. After it, none did.

| Slow | crash | seal | checksum | quorum |
|---|---|---|---|---|
| nobody | 0 / 0 | 0 / 0 | 20 / 20 | 0 / 12 |
| one finished peer, paused for 2 s | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 19 |
| one finished peer, dead | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 18 |
| all of them, for 2.5 s | 20 / 20 | 20 / 20 | 20 / 20 | 20 / 20 |
| the newcomer, for 1.5 s | 20 / 20 | 20 / 20 | 20 / 20 | 20 / 20 |
| its links, by up to 1 s | 20 / 19 | 20 / 20 | 20 / 20 | 20 / 20 |

The starved test then overspent in none of 60 runs. One run of each series failed for another reason: two copies had picked the same ports.

## What it costs

- **An ordinary night, nothing.** 48 quiet simulated nights of 5 to 64 peers kept their fingerprints and times. `quiet.json` took 32.0 to 32.4 s before
  and 32.1 to 32.2 after, three runs each with the copies in memory. Two runs each on a busy shared disk, just earlier, took 40.6 and 40.7 s before, and 43.1 and 43.4 after.
  Those were level until the data was in, and differed in the time from there to `done`; why was not looked into.
- **A newcomer under the checksum rule,** to a fleet that has inherited its data, is done at 8.5 s instead of 3 to 6. It waits for the others to sign in its place, as under the quorum rule.
- **A peer whose calls all hang** makes its first read after a patience, not a second. Calls that are refused hold nothing up.

## What remains

A neighbour that is not done ends the wait: a second newcomer, one that is still checking its disk, or a liar who says so.
The newcomer is then judged as before, and may read its part of a first night.
