# Claims at the pace of honest peers

2027-01-08. **Decision:** a peer fetches a signer's claims only as fast as honest peers sign, passes on no overlong batch, and suspects the signers that it holds back.
The ledger's look-ups no longer grow with the junk on a piece. [The protocol](paced-claims.md#the-rules-in-detail) has the rules. This stands, but `all` under the quorum rule still misses two floors among 800.

## The problem

With 300 liars of 800, 991d55c took 4.3 floors under the checksum rule, 2.9 under the quorum rule, and 5.2 against `bloat`. In a real run at 3ef53098 the peers held 4% after a minute.
We simulated that scenario's proportions at 80 to 260 peers, and counted each kind of message. Liars' claims took 56 to 82% of every link for the first 15 s.
Looking for rival versions took 29% of the processor under the checksum rule, and looking for quorums took 30% under the quorum rule.

## What each change gained

These are single simulated runs.

| Change | Night | Before | After |
|---|---|---|---|
| The pace, and no relay of overlong batches | checksum, `all`, 160 peers | claims take 82% of the link from 5 to 10 s | 9% |
| Rival versions are found once for all links, and tallies have an index | checksum, `all` | 29% of the processor | not among the dearest functions |
| Signers that repeat themselves are held back, and all who are held back are suspects | checksum, `bloat`, 160 peers | 1.94 floors | 1.30 |
| A quorum is sought again only when unexposed peers could have made one; a whole order is not dealt again | quorum, `all`, 140 peers | 97 s of processor | 41 |
| Longer and fewer batches while the fleet reads for many faulty peers | quorum, `all`, 260 peers | 2,761 signature checks each | 2,217 |

Visitors now get a thirty-second of a busy uplink's peak, as in b54cbc4. That was not measured alone. An unproved root now counts against the co-signer with most to spare, which [teams](../docs/design/security.md#teams) need.

Six quiet nights of 80 peers gave the same times, bills and signature counts with and without the pace. So did one of 260 with and without the longer batches.

## With real processes

This is `scenarios/attack-800.json` on 32 idle cores, with a floor of 40 s. Each figure is one run, and includes that day's work on teams, passes and the swarm. Every run that ended had 500 exact copies.

| Night | Seed 1, at 27b45039 | Seed 21, with fewer batches |
|---|--:|--:|
| checksum, `all` | **2.37** | 1.84 |
| quorum, `bloat` | 1.86 | 1.62 |
| quorum, `all` | **2.45** | **stopped at 2.6,** with 96% held |

In the run of 2.45 no core was idle from 5 to 60 s. Taking in claims was 36% of all processor time, and half of that was signatures.
The stopped run had another cause too, which is not traced. Its peers had read 123 shares when the others read 114, so some had probably spent their credit.
In two traced runs on a busy machine, one peer in twenty suspected 14 to 20 honest peers of signing too little for a few seconds. Longer gaps between batches may make that likelier. No honest signer was seen to be held back.

A run at half the rates was tried only on a busy machine, and shows nothing. `scenarios/bloat-800.json` held there, with 500 exact copies, 1.6 shares and 60 MiB, 97 s after the late peers' start.

## What it costs

**The flood had a use.** Whoever read a piece with junk on it exposed the signer, so the fleet soon knew most liars, and found their forgeries during the download. Now it finds them in passes afterwards.
At 80 simulated peers `all` under the checksum rule took 1.56 floors at 3ef53098. It now takes 2.49 on that seed, and 1.68 and 1.69 on two others.

The attacks were not changed. To see whether the gain rests on their long batches, we cut those to 26 claims in a copy. The same three nights then took 1.43 to 1.49, because the junk that gets through exposes the liars.
Passing overlong batches on slowly, once a checksum has failed, is the next thing to try.

## Options not taken

| Option | Why not |
|---|---|
| Drop a link that brings an overlong batch | The shipped attacks would lose all their links, and the gain would mean nothing |
| Name a limit in each request, and have the sender refuse | It needs a new message, and honest peers that all jump ahead at once would refuse each other |
| Double the limit while a peer starves, as b54cbc4 did | It doubles for the liars too. A shared trickle also delivers everything in the end |
| Have a starving peer read disputed pieces, since only a liar's own team exposes it | Built: `all` went from 1.29 to 1.10 floors at 140 peers. Not counting a rival root's signer as a reader gave 1.19 with no reads |

## The rules in detail

Claims, evidence and done messages are **notes**. Each peer is the subject of three numbered series
of notes, so one count for each series describes all that a neighbour has. Each key has a fixed
quota in the ledger. A peer that sees a claim against its own version of a piece asks its neighbours
whether theirs differs, and the first leaf that differs names the chunk to read.

The quota allows for the worst sync, so claims are also paced by those of honest peers
([why](paced-claims.md)). Of any ℓ+1 signers one is honest, so an honest peer has
reached the count of the last of the ℓ+1 busiest. A signer is held back in these cases:

- It has twice that count of claims, on top of what the plan gives it, or far more batches.
- Most of its claims repeat earlier ones.
- It is exposed, and has as many claims as it has pieces to read first.

All such signers share two batches a second, and are suspects. An honest peer cuts its claims into
batches of a length that the job fixes, and passes on no longer one.
