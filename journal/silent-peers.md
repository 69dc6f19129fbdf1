# Can a night with silent peers cost less?

**Problem.** With 300 of 800 declared liars and all 300 silent, the quorum rule costs 183 n/k (6,400 pieces, risk
10⁻⁹). The floor of any protocol is 62. Everything here is computed, unless it says sampled, and **only the
present rule is built**.

## Better thresholds: almost nothing to gain

Going down one public order is a sequential test between two hypotheses: those who answered are the 500 sound
peers, or they are the 300 liars, with the honest held back by the scheduler. The best stopping rule comes from
backward induction over (readers so far, answers so far), with a price on the risk. By duality, each price gives a
lower bound for *every* rule that decides from the answers along one order:

| Peers, liars, pieces | Bound | Our table |
|---|---|---|
| 200, 75, 1,600 | 99.2 | 102.0 |
| 800, 300, 3,200 | 172.6 | 179.8 |
| 800, 300, 6,400 | 175.8 | 183.0 |

So the table is within about 4% of the best, and the gap to the floor is the price of orders that the scheduler knows
before it chooses whom to delay.

## What else was tried

- **Skip the silent**, and ask for a run of agreeing readers among the rest. Unsafe: the scheduler silences just the
  honest readers at the head of one order. Sampled with 15 liars of 40, 20 pieces and a promised risk of 5%, some piece
  could be forged in all 20,000 jobs.
- **Share an order between pieces**, for a smaller union bound. 800 orders cost 173, 32 cost 158, and a single one
  140. Those are means; with fewer orders than peers the load is uneven, and with one its readers read everything.
- **Draw new orders from a hash of the set that answers.** The adversary tries sets until it likes the orders. Allowing
  for 2⁸⁰ tries costs 218, which is worse than today.
- **Declare fewer liars than crashes** (`--liars`). With 300 silent, 150 liars cost 66, 80 cost 38 and 40 cost 24. This
  is the largest saving by far, where it is true.

## A roll call would halve it

Fix the set that answers *first*, and draw the orders afterwards from a coin that nobody can steer:

1. For each of a few numbered rolls, every peer publishes a commitment to a secret nonce.
2. Someone proposes a list of at least k-f peers with their commitments. Hints choose the proposer and the list.
3. A peer signs at most one list per roll, durably, and reveals its nonce with the signature.
4. Once *all* on the list have signed, the hash of their nonces seeds new orders over the list alone, with a table for
   f liars among that many peers.

The argument, on paper only: a list holds at least k-2f honest peers, none of whom signs another list of that roll.
So at most ⌊(k-f)/(k-2f)⌋ lists can complete, two in the example, and the adversary learns a list's coin only when it
is complete. That small number of tries goes into the union bound. It needs no consensus, which could not be had
with f ≥ k/3, and no dealer. A roll that never completes costs time, and the present rule remains as the fallback.

With half of the risk kept for the fallback, and the rest split over four rolls of two lists:

| Silent from the start | Today | After a roll call | If the rest of the 300 then fall silent |
|---|---|---|---|
| 100 | 54 | 43 | 182 |
| 200 | 95 | 60 | 157 |
| 300 | 183 | **96** | |

96 is 1.5 times the floor instead of 2.9. At 75 of 200 it is 74 instead of 102, over a floor of 54.

**Why it isn't built.** It helps against peers that are down, but not against liars that answer the roll and then go
quiet, so the worst night stays where it is. Reads made before the roll mostly don't count towards the new orders, so it
must come first, and costs every night a round of all-to-all signatures; or come late, and waste up to 30 n/k. It
also needs a durable vote, which a peer that returns with an empty disk has forgotten, and so could cast twice. And
operators whose silent peers are merely down get more from `--liars`.
