# Convicts lower no quorum, even once a quorum has proved their lie

**Decision:** we built a rule that wins back most of the bill among forgers, and undid it, because its argument for safety has a gap. Commit b4d4e8bd has the code.

## The problem

Among 800 peers with no hash, 300 forgers [cost the worst peer 131 shares](cost-of-the-fixes.md), where they cost dea0d410 18. That release counted each convict as one of the liars
that a piece's first readers can hold, so few honest readers were needed. But a conviction rests on one read, and [a flipped bit let one liar forge a file](bugs/flipped-spot-check-admits-forgery.md).
A second read before each conviction [does not help against a stale cache](one-read-one-vote.md).

## What was built

A convict was *struck* only if it had signed two roots, or once the piece that it lied about had a quorum against it. No bad read of the judge's can bring that about.
Struck peers then counted towards other quorums, all but one of them, and never towards a quorum of ℓ+1. The fleet read the disputed pieces first.

These are the worst honest peer's shares. The forgers run the honest program on a few forged chunks, and are three in eight of the fleet.

| Code | Two simulated nights of 100 peers | One run of 120 real peers |
|---|--:|--:|
| dea0d410 | | 15.7 |
| Convicts lower no quorum | 38.4 and 39.7 | 48.4 |
| Struck convicts do | 17.5 and 17.6 | 19.9 |

In the simulator the last two rows differ only in this rule, so it is the cause of the bill. Against liars that forged every piece it gained less: 27 and 44 shares, for 40.
Of 2,000 drawn nights with small quorums, liars and misled peers, none had a wrong copy. One was too slow, with or without the rule.

## Why it was undone

A model tester found the gap by reading. It is an argument only: two runs of 102 real peers gave no wrong copy, and we do not know why.
The thresholds bound a set of peers that is chosen *without regard to the orders*. Misled peers need not be such a set.
Suppose that the vault damages one piece for a few seconds, in another way for each reader. The victims are exactly that piece's first readers, and they are one [team](teams.md), which also heads many other pieces.
A true quorum then forms further down the order, and strikes them all. A few liars can now forge any other piece of that team, though liars and misled peers together number under ℓ.
Without the rule, the victims' differing roots add up to nothing, and the copy is exact.

Our nights missed it, since they chose the misled peers in advance, and passed over any night on which those and the liars held a quorum.

## Why no variant will do today

A peer that misread a piece and one that forged it have signed the same thing, so any rule that strikes the forger strikes the victim. A strike could be limited to pieces whose orders are independent
of the disputed one. But a forger is caught on its own team's pieces, and those are the ones on which it would have to count.

So caught liars cost what silent ones do, and liars could always choose to stay silent. A seal or checksums avoid that bill.
