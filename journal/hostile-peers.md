# Hostile peers, and what they broke

## A mask, not a second protocol
A liar is the shipped core behind a wrapper that rewrites what passes (`internal/hostile`). The other option was to hand the core forged
reads. I dropped it on reading the code: such a core fails as soon as the quorum disagrees with it, and it cannot equivocate. With the mask
the core knows the truth and the wrapper signs something else. The price is that the core still acts on honest evidence against its allies.

## Attacks that worked
None gave a wrong byte or convicted an honest peer. Most were found by reading, and each has a test in `internal/protocol/attack_test.go`.

| Attack | Before | Now |
|---|---|---|
| Liars take turns in offering a note | the honest neighbour was never asked | asked within 3 s |
| One note offered 100,000 times | 66,559 offers looked at on every tick | 1,024 of them |
| Unasked pieces; wrong copies of sealed ones | taken in without end; 128 in 5 s | a ban at the first |
| Dial in, promise everything | a peer read 0 of its own 10 pieces | callers must deliver first |
| A flood of links | pushed out the honest link | pushes out its own |
| A junk claim a second, after a mismatch | still at depth 2 after a minute | waits one patience at most |
| Junk claims on every piece | 224 disputes on 256 pieces; all 4,000 claims kept in a stall | only claims in turn are disputed; a quota on unproved roots |
| Links that come and go | each was offered every note: control traffic of 0.71 copies at 120 peers | 0.25, now that old notes are offered only on request (and convicted liars redial less) |
| Reporting long queues | honest peers throttled their own uplinks: 16 processes were not done after 150 s | 33 s |

A liar could also put off `done` by complaining about pieces, since each complaint made the peer read its disk. That was fixed too; my first test of it passed on the old code, and the present one was not run against that.
A sweep of the simulator also found a recovered piece being called saved between failing its check and being dropped (seed 1058).

Two changes are to the design.

- Under a checksum, **depth counts ranks**, not claims. Readers known to be gone are not replaced, except the last, since a forgery lasts only as many rounds as there are faulty peers at the head
  of its order. At 64 peers that and the fixes above took the worst bill only from 6.84 to 6.48 shares. I had expected 4.4, but the depth reached rose from 7 to 9.
  (This was [revised later](checksum-rounds.md).)
- After a stall a peer **suspects the first readers of what is missing**. At 96 peers under a seal, `withhold` went from 1.54 shares and 52 s to 1.42 and 42 s.

## Every behaviour
Simulator, 24 liars of 64, three regions, 4 MB, a floor of 10 s, patience 8 s, one seed. Each cell is the seconds until the last honest peer was done, and the worst peer's shares.
Every night kept every promise. `mete-lab peer --help` describes the behaviours.

| Behaviour | Quorum | Checksum | Seal |
|---|---|---|---|
| none | 9 / 13.39 | 11 / 0.77 | 11 / 0.64 |
| flip-bit | 11 / 12.52 | 11 / 2.08 | 28 / 0.84 |
| forge-all | 8 / 12.08 | 12 / 2.03 | 28 / 1.30 |
| collude | 8 / 11.96 | 25 / 4.45 | 29 / 0.70 |
| one-at-a-time | 8 / 11.97 | 66 / 6.31 | 27 / 0.70 |
| single-victim | 8 / 12.91 | 35 / 4.56 | 12 / 0.64 |
| equivocate | 8 / 11.99 | 11 / 1.39 | 15 / 0.64 |
| never-open | 14 / 25.68 | 26 / 1.18 | 11 / 0.64 |
| sleeper | 8 / 13.39 | 11 / 0.77 | 13 / 0.64 |
| wrong-bytes | 13 / 13.22 | 35 / 1.47 | 30 / 1.25 |
| wrong-shape | 13 / 13.22 | 30 / 1.42 | 30 / 1.25 |
| replay | 24 / 25.99 | 24 / 1.15 | 23 / 0.87 |
| accuse | 8 / 12.17 | 12 / 1.16 | 11 / 0.67 |
| silent | 24 / 26.44 | 20 / 1.39 | 11 / 0.64 |
| leech | 13 / 13.22 | 30 / 1.39 | 32 / 1.36 |
| withhold | 26 / 13.77 | 40 / 1.50 | 41 / 1.33 |
| trickle | 28 / 14.00 | 37 / 1.08 | 40 / 1.07 |
| tease | 23 / 13.30 | 37 / 1.33 | 36 / 1.07 |
| drop-relay | 23 / 14.30 | 11 / 0.77 | 11 / 0.64 |
| alter-relay | 31 / 16.41 | 20 / 0.91 | 11 / 0.64 |
| surround | 9 / 13.22 | 14 / 0.80 | 13 / 0.64 |
| capture-region | 22 / 13.30 | 22 / 0.87 | 38 / 0.99 |
| flood-messages | 32 / 15.19 | 18 / 0.85 | 18 / 0.67 |
| flood-claims | 20 / 26.47 | 28 / 1.52 | 11 / 0.64 |
| flood-links | 26 / 13.36 | 37 / 1.47 | 37 / 1.33 |
| mixed | 21 / 15.13 | 106 / 4.52 | 31 / 0.96 |

The `trickle` row is from after the fix for false reports of long queues (before: 62, 71 and 153 s), and the others from just before it. At first `flood-links` took 54, 127 and 150 s.

In the lab, each behaviour and the three attacks on sockets ran under each rule with 6 liars of 16 and 2 MB. All 84 runs ended with 10 exact copies and nobody
honest convicted, but for `trickle` under the seal, which found the attack with long queues, and passed after the fix. Under quorum and seal no honest peer received over 1.3 copies.
Under a checksum some did, since a provisional piece cannot be refused until it has come: 2.27 with `flood-claims`, 1.74 with `wrong-bytes`, 1.65 with `trickle`.

## 300 of 800
| Where | Rule and behaviour | Result | Goal |
|---|---|---|---|
| lab, 40 MB | seal, `withhold` | 500 exact; 140 s, 3.5 floors; shares 1.33 median, **1.81** worst; 1.11 copies. Before withholders were suspected | 1.5 |
| lab, 40 MB, at 5eee975 | seal, `withhold` | 500 exact; 78 s, 1.96 floors; shares 1.26 median, **1.61** worst, and 15 peers over 1.5; 1.07 copies. Still a miss | 1.5 |
| simulator, 75 of 200 | seal, `withhold` | 51 s, 1.51 shares, with withholders suspected | 1.5 |
| simulator, 6,400 pieces of one chunk | checksum, `one-at-a-time` and `silent` | depth 11, 34 s, **9.38** shares, of which the 13 samples make one | 8 |
| lab, three tries on a busy machine | quorum, `mixed` | **nobody finished** in 220 s; peers held little but their own reads. No honest peer was convicted, and 114 to 119 liars were | 500 exact |

The quorum runs were short of processors. They had 16 to 22 of 32 cores, at load averages over 600, and every peer checks every signature. Three smaller runs point the same way:

- 200 peers with 75 `mixed` liars finished: 125 exact copies in 70 s, and no peer received over 1.33 copies.
- So did 240 with 90, in 55 s, though one received 1.79 copies of a 7 MB dataset.
- The same 240 on two cores showed just the symptom of the 800, with signatures as the largest cost.

Peers that get too little processor time look slow, so others read and sign in their place, which takes yet more of it. Peers now sign less often while notes are slow to come. On two cores that left them holding
33% after 100 s instead of 25%, with 19% fewer reads. That is evidence and not proof that nothing else is wrong at 800: the simulator managed only three virtual seconds of that night.

### On a quieter machine
`scenarios/hostile-800.json` as it stands, without `--slow`, one run to a row. Each run that ended had 500 exact copies and nobody honest convicted.

| Code | Cores | Seed | Last done | Copies received, median / worst | Liars convicted |
|---|---|---|---|---|---|
| 2c6e376, with counters and a profiler | 32 | 1 | 128 s | 1.41 / **1.66**; 36 peers over 1.5 | 120 |
| with the four changes below, likewise | 32 | 1 | 119 s | 1.28 / 1.45 | 115 |
| 5eee975, which also has e353003's cheaper quorums | 32 | 1 | 127 s | 1.32 / 1.44 | 126 |
| 5eee975 | 32 | 2 | 112 s | 1.28 / 1.40 | 120 |
| 5eee975 | 16 | 1 | 154 s | 1.28 / 1.42 | 123 |
| 5eee975 | 8 | 1 | 303 s | 1.30 / **1.54**; worst reads 111 shares, against 57 on 16 cores | 130 |

So the old code finished once it had the processors. For its first minute they are all busy, while each peer checks some 8,000 batches of claims: signatures took 39% of
the profile, and walking reader orders 23%.

I had guessed that the lab was out of open files, since in the busy runs its relay had turned away up to 262,712 dials. But runs on 16 cores or more
have 4,000 to 9,000 turned away, and the one on 8 finished with 55,214. I take most of them for a result of starved peers dialling around, and not the cause.

What still missed was the limit on bytes received, and counting them by kind of message showed where they went.

| Found | Change | Before and after |
|---|---|---|
| `drop-relay` echoes every offer to its other neighbours, at no cost to itself | a link that offers more known notes than an honest one could is banned | worst peer's offers 7.4 and 4.4 MB, together with the next row's change |
| A starved peer asked for a history of 108 KB every second | the pause grows with the log | typical peer's offers 2.4 and 1.6 MB |
| Only the first root claimed for a piece was sent shortened, and `flood-claims` signs junk before anyone has read | the root with the most signers is the one shortened | typical peer's claims 3.7 and 1.8 MB |
| A quorum's prefix was derived anew for many of its claims | long heads of orders are kept, up to 1 MB | honest peers' processor time 1,652 and 1,434 s, with all of the above |

An honest quorum night of 80 peers took 16.3 and 16.2 s without these, and 16.1 and 16.5 s with them.

The margin is thin, and liars can use it up: the victim of `surround` is sent some 2,000 handshakes, and nothing stops a peer from being sent bytes. In those runs the lab
could not see inside TLS; [wiretap.md](wiretap.md) has later ones, which check that no honest peer relays a forgery.

A side finding. A trial change, since dropped, turned seed 174 into a night where two peers left 3 s after the last farewell, on links with a round trip of 3.1 s, and the other four waited for it
for ever, their copies complete. Staying a round trip longer mended the seed, but not slower links; [leaving.md](leaving.md) has what did.

## The risk is real
16 peers, 6 of them colluding, 16 pieces, `--risk 0.25`, honest messages held back for 5 s. In 25 of 200 jobs (12.5%) the liars held a quorum of some piece's first readers, and in 20 (10%)
an honest peer stored their forgery. In the other 175 they never won. The test runs the first 120 jobs. The liars hold a quorum in 17 of those, and have won 13 to 15, as the core has changed.
