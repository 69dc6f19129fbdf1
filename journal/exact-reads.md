# Proven liars lower the quorums, under `--exact-reads`

**Decision:** with `--exact-reads`, a convict that a quorum has proved wrong counts as one of the declared liars, so that fewer voters settle every other piece. The switch is off by default.

## The problem

With no hash, 300 forgers among 800 members cost the worst honest member as much as 300 silent ones do: about 125 shares, where a quiet night costs 16.
The first version, cd9b088, read about 40, because it trusted its own convictions. That [let one flipped bit admit a forgery](bugs/flipped-spot-check-admits-forgery.md).
A [second attempt](proven-convicts.md) counted convicts by their places in the orders, and fell to a vault that picks its victims after the draw.

## The rule

ℓ is the declared number of liars. Call a member **faulty** if it lies, or if the vault has ever given it wrong bytes in this job.

A convict is **struck** once it has signed two roots for one piece, or once the piece that it lied about has a quorum against its word.
With s struck peers, where s ≤ ℓ, a root has a quorum if at least two of its voters are not struck, and those voters and the struck together number more than ℓ.
As a second line of defence, the voters must also have a **half quorum**: for some c, they are most of the first c readers that are not struck, and at least half of m(2c). Among 800 that takes 13 voters.
The two older kinds of quorum remain. The gate, the credit and the ceiling do not change, and nor does the number of done messages that endorse a list.

## Why it adds no risk

Assume that at most ℓ members are faulty. They may be chosen in any way, and at any time. Assume also that no quorum of the two older kinds is false; the chance of that is what `--risk` bounds, with or without the switch.
Suppose that some peer that runs this program gets a quorum for a false root, and take the first moment at which that happens anywhere. The peer itself may have bad reads.

1. Until then every quorum was true. So a member that is not faulty has been sure only of true roots, and has signed, vouched and testified only to the truth.
2. A peer that was struck for two roots has signed a false one, so it is faulty.
3. Any other struck peer has signed a root, or a leaf, that differs from the one under a root that has a quorum. `reviewConviction` makes that comparison, from the signed root or from bytes that it has just hashed.
   It notes that root, and `strikeConvicts` then asks the ledger whether that very root has a quorum in this run. That quorum was true, so the peer is faulty. The judge's own reads play no part:
   a conviction that rests on a bad read is never upheld by a true root, and a read that `--overdraft` lets stand has no quorum.
4. Each voter for the false root is faulty, by step 1.
5. The voters that are counted are not struck, so the two sets are disjoint. They have more than ℓ members together, all faulty. That contradicts the assumption.

The half quorum only makes the rule stricter, so the argument does not use it. Nor does anything else here use the orders, so it does not matter that the vault can pick its victims after the draw. A peer that began under an old seed strikes only by quorums that it may take itself, which are then all counts.
A pardon clears all strikes. A restart works them out again from the recorded claims and evidence, and trusts no record of a strike. A peer that has struck more than ℓ knows that the assumption is false; its strikes then lower nothing, and the job fails.

## Why it is off by default

Past that assumption the rule fails worse than the default does. By default, members with bad reads add up only if they vote for one root. Here they add up across the job.
If more than ℓ members read through one stale cache, those that are struck lower the quorum for the rest, and a night that would have failed loudly can end with wrong copies. Nobody need lie for that.
If some members do lie, they can then settle bytes of their own choice. `verify/victims_test.go` and `sim/stale_region_test.go` hold six such cases, which guard the default.
The half quorum stops the first five under the switch too, and makes the stale cache rarer.
No rule can tell these nights from the one that the switch makes cheap, since a stale cache and a band of forgers sign the same things. Only the operator can say that there is no such cache.

So that word goes wherever the trust does. It is part of the job's ID, so a member without the switch takes no vote from one with it. It is part of the evidence of each fact that a quorum settles, whether or not
this peer struck anybody, because its voters may have. A later job without the switch keeps the member's own reads, and votes on everything again.
It is part of each read's evidence too, and a job with the switch casts no vote on a read without it.

## The review's mends, one by one

A model reviewer broke an earlier patch in six ways, all past the assumption, and proposed mends. Each is measured here alone, on top of the bare count.
The figures are the worst honest member's shares in one simulated night, with three in eight lying. The first column has 200 members and two seeds, and the next three have 120.
[`exact-reads-mends.patch`](exact-reads-mends.patch) has the variants, for the rule before it gained the half quorum.

| Rule | Forgers of 10 chunks | `forge-all` | `flip-bit` | `equivocate` | Of five attacks, succeed | Of 12 stale nights, take wrong bytes |
|---|--:|--:|--:|--:|--:|--:|
| Default | 60.4 | 50.3 | 40.3 | 39.2 | 0 | 0 of 8 |
| The bare count | 8.3, 9.0 | 14.1 | 27.4 | 33.5 | 5 | 12 |
| Less one for each falsehood, by its leaf (the earlier patch) | 10.2, 11.9 | 25.8 | 38.6 | 35.2 | 5 | 12 |
| Less one for each falsehood, by its root, and for each equivocation | 13.4, 13.8 | 25.8 | 38.6 | 35.2 | 2 | 11 |
| A whole quorum by prefix, once the struck are taken out | 23.8, 24.0 | 36.0 | 33.5 | 37.9 | 0 | 0 |
| Both of the last two (the review's mend) | 23.8, 24.0 | 36.1 | 38.6 | 37.6 | 0 | 0 |
| **A half quorum, once the struck are taken out** | 14.6, 14.4 | 29.4 | 27.0 | 33.5 | 0 | 2 |

Counting falsehoods buys little, and takes away the gain against forgers that each lie alone, so it is left out. The whole quorum is the safest. But it needs 25 honest readers for each piece among 800,
which is 25 shares for the mean member before any disputed piece is read, and so more than the goal of 26 for the worst. A team's honest members, who have read anyway, mostly make a half quorum.

Two cheaper forms failed. If the struck count as voters in their places, the longest prefix is the count again, and adds nothing.
Half of m(2c) without the majority let 292 liars and 14 victims win on a prefix of 400.

## The advice

The first version read 33.0 shares in 1.70 floors among 800 real processes. A log of each member's counts showed why. The median member knew of 126 convicts after 16 s, and of 297 after 25 s.
All that time it read at the vault's full rate, as deep as if the convicts were silent. Four changes followed.

- While convictions are pouring in, a member reads only for its own team and for disputed pieces. The wait lasts one patience, and begins again each time that another eighth of the declared liars is caught. So liars that get caught slowly can stretch it to about eight.
- A piece that a convict lied about is pulled first, since a conviction is upheld only by a piece that is held. Before, some of 200 members still lacked a few strikes after a minute.
- A member signs each testimony once, and checks each neighbour's once. Hundreds of convictions rest on a few chunks, and each had cost one signature and two checks.
- Under any quorum, a survey skips the pieces that had enough readers at the last one, until a new member is suspect.

Together they gave 17.7 shares in 1.57 floors. Only the first bears on the bill. The others were not timed one by one, as a run of 800 takes a whole machine.

## What the review and the simulator found

A model reviewer that wrote none of the code found the counting sound, and proposed two attacks.

- **Reads from before the switch voted under it.** Members read through a stale cache, and the job fails. The operator removes the cache, truthfully adds the switch, and runs again. The saved reads were cast as votes, although the
  declaration does not cover them. A test with five members reproduced the wrong copy. Such reads are now kept, and cast no vote, like a read that names no reader.
- **An upheld conviction did not name the root that upheld it.** If the sure root of that piece were replaced with no pardon, an honest member could be struck. We found no such path, but the strike now compares the two roots, so the argument no longer depends on that.

The first 2,500 drawn nights gave no wrong copy, but broke two of the simulator's checks. Both seeds replay only with the swarm of d04dfc9a.

- Seed 183694168113329: strikes completed a quorum just before a misled member's own read of that piece came in. The member took the quorum's root, and yet stored the read, unsettled, and counted it as its own. A read is now held against the quorum that it uncovers.
- Seed 171137383577574: a member found itself misled, which unsettled its reads, and a question that was still open then bought a saved chunk again. That needs no strike. A misled member now drops its questions.

## Without the switch

The default rule reads less than it did, but is no faster. Members that had finished their own reads took the wait for slower readers as a stall, and spent all their credit on guesses.
Once liars have been convicted, a member now counts no stall while more than ℓ others are still signing. Among 800 real processes on 32 cores, one run each:

| Code | Worst member's shares | Floors | Processors busy | Core-seconds for each honest member |
|---|--:|--:|--:|--:|
| 037c4c77 | 131.1 | 3.21 | 96% | 10.2 |
| With that change, and the cheaper surveys and signatures | 114.0 | 3.27 | 92% | 9.7 |

The goal of 2 floors is missed. A floor is 83 s. The vault's throttle alone takes 1.1 floors for those reads, and the worst member's downlink carries 1.7 copies, so no less than 1.7 is possible with today's messages.

| Phase in the second run, interpolated between samples | First | Median | Last |
|---|--:|--:|--:|
| All 300 liars are convicted | | 25 s | by 40 s |
| A member has made its reads | | 105 s | about 160 s |
| It holds half of the pieces | 95 s | 104 s | 123 s |
| It holds 85% | 140 s | 160 s | 207 s |
| It is done | about 220 s | 265 s | 273 s |

Every piece waits for the slowest of about 105 readers, and on this machine each process has a twenty-fifth of a core. An honest member spends 33% of its time on gossip, half of that on signatures, and 2% on surveys, which were 8%.
The liars take a quarter of the machine, for surveys and visits. The last 15% of the pieces take 105 s, although few new claims are signed then, and members differ by 700 in the pieces that they have quorums for.
So some claims reach some members very late. We did not find out why. The pacing of signers and the one-minute wait for a note that was asked for are the first things to look at.
Both guesses were wrong; [short quorums](short-quorums.md) has the causes.

Processor time alone keeps this machine from the goal. The 500 honest members need 9.7 core-seconds each and the liars a quarter of the machine, which is 200 s on 32 cores, or 2.4 floors.
In the simulator, where processors are free, the same kind of night took 1.51 floors with 200 members (`mete-lab sim --night forgers --rule quorum --peers 200`).

## What it does not gain

Liars that stay silent are never caught, and cost what they did. With s of 300 struck, a piece needs 301 − s voters, so nothing is saved until about 180 are.
Followers take no evidence, and so strike nobody. They wait for the endorsed list, and then fetch what they lack.

## Tests

`planted/strikes_test.go` plants fifteen mistakes in this rule, and a test catches each. `mete-lab sim --exact-reads` draws nights with forgers and misled members, and also checks that only faulty members are ever struck.

After the last mend, `mete-lab sim --exact-reads --seed 1000000 --count 20000` was stopped at 13,637 nights, for want of time. All of them kept every promise, and in 9,951 of them some member struck a convict.
The figure of 17.7 shares in 1.57 floors is one run from before the half quorum, on a host that took 12% of the processors.
The final rule, at b4e59a5a and with seed 4417, read 17.2 shares in 1.65 floors. That is within the harness's limits, which allow 5 s of slack, but the host took 17% of the processors, so the time is only an upper bound.
