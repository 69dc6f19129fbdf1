# Finding withholders while the links are still busy

## The problem
On 184 real machines with 69 mixed liars and a checksum, the honest peers had 91% at 45 s and 100% only at 65 s, and were not done when the run was
stopped at 85 s. A liar that signs and gossips but delivers nothing was found only by a stall, when everything else had arrived.

## Options
To find one earlier, a peer counts how many of each first reader's pieces it has seen, and suspects those with far too few. We tried two standards for "too few": the count of the reader at the
upper quartile, and how much the peer holds itself.

The runs are the simulator's, with 18 liars of 48, a floor of 40 s and two seeds. Each cell has the seconds until the last was done, and then the worst peer's shares.

| Night | After a stall only | Early, against the upper quartile of readers | Early, against what the peer holds itself |
|---|---|---|---|
| seal, no liars | 42, 0.64 | 42, 0.64 | 42, 0.64 |
| seal, `withhold` | 88, 87; 1.46 | 60, 71; 1.39 | 67, 87; 1.54 |
| seal, `leech` | 78, 92; 1.56 | 65, 79; 1.45 | 73, 93; 1.66 |
| seal, `mixed` | 69, 51; 1.05 | 52, 50; 1.25 | 66, 50; 1.23 |
| checksum, no liars | 42; 0.69 | 42; **0.79** | 42; **0.75** |
| checksum, `withhold` | 77, 80; 1.45 | 61, 60; 1.43 | 70, 70; 1.54 |
| checksum, `mixed` | 68, 55; 2.43 | 66, 52; 2.41 | 66, 53; 2.41 |

We kept the upper quartile, but under a checksum use it only once a forgery has been proved. Both early tests suspected honest peers on a quiet checksum night,
which must cost n/k and no more. We guessed that the upper quartile was to blame, since those readers are in the peer's own region, and so tried the other standard. It still
suspected them, and acted too late to gain much. We did not find why. Neither of the versions that lost was committed.

So a checksum night whose liars only withhold is as slow as before, and the rounds after a mismatch are untouched. The real run was not repeated.

## What else that run showed
Plotting its reads showed that a fifth of the honest peers had read less than their own part. Liars' junk claims on every piece had made them believe that they came late to a finished fleet, and a
late peer reads nothing until it starves. A piece now counts as dealt with only if it is settled or its first reader has claimed it. Simulator, 18 `mixed` liars of 48, six seeds, seconds:

| | Before | After |
|---|---|---|
| checksum | 154, 53, 47, 63, 53, 57 | 68, 53, 47, 63, 49, **93** |
| quorum | 31, 43, 30, 30, 31, 51 | 31, 32, 30, 30, 31, 35 |

[checksum-rounds](checksum-rounds.md) takes up what was left open here.
