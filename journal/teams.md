# Teams, without lanes or waves

2027-01-08. **Decision:** under the quorum rule, pieces share their first readers and nothing else. [The design](../docs/design/security.md#teams) has the argument.

## The problem

With 300 liars declared among 800 and no hash, a quiet night cost 20.2 shares, where no protocol can do with under 13. Each of 62,500 orders got its own part of the risk.

## Options

The worst peer's shares for 40 GB, by arithmetic. The second and third rows are from the journal of b54cbc4, which has their code.

| | Quiet | 300 silent | Ceiling |
|---|--:|--:|--:|
| An order for each piece | 20.2 | 122 | 349 |
| 800 shared orders | 17.5 | 116 | |
| 32 teams, 800 shared tails, and signatures by wave | 15.6 | 117 | 460 |
| **32 teams, and a tail for each piece** | **15.6** | 122 | 406 |

A quiet night never reaches a tail, so sharing tails gains nothing there. It gains 4% on the worst night, but a silent member's work then moves in lumps, and the ceiling rises further.
With their own tails, teams are a prefix in `order` and one case in the table. The ledger, the messages and the gate did not change. Waves would save memory, and were left out.

Sliding windows of 27 seats would leave nobody over, but come to 16.9 shares. They were only computed.

Whether a job needs a seed is still decided by the table without teams. Otherwise some fleets that 991d55c ran without a seed would have been refused, or got another job ID.

| Peers | Quiet, before | After |
|--:|--:|--:|
| 200 | 18.3 | 13.9 |
| 824, of which 24 are left over | 20.2 | 16.1 |
| 10,000, with 1 TB | 21.5 | 17.5 |
| 96, in the simulator's standard job | 15.2 | 15.2: four teams would each read more than a peer does now |

## What went wrong

Simulated, with 100 peers. Times are in floors, on two seeds, and in the last column on four.

| Night | Before | Teams alone | And dissenters not counted |
|---|---|---|---|
| `quiet` | 1.05 to 1.07, 15.3 shares | 1.05 to 1.08, 12.5 shares | 1.05 to 1.09 |
| `all` | 1.26 to 1.37 | **1.62 to 2.02** | 1.15 to 1.24, on two seeds |
| `never-open` | 0.74 to 0.77 | 0.82 to 0.91 | 0.69 to 0.71 |

The last column also has the pacing of claims, which landed in between.

- **Exposure spreads less.** A reader used to share a piece with nearly every liar. Now it sees only its own team's junk, so the tails waited for a stall.
  A reader that has signed against the leading root now does not count, whichever side lies. b54cbc4 had tried that only once stalled, and found no gain.
- **Those left over read three quarters of a member's part** on a quiet night with a slow vault: 233 chunks of 308, and 10 after the mend. They had nothing to read, so they counted the wait as a stall.
  Now they do not, while more peers are signing than can lie.

## Checks

- At a risk of 5%, fixed liars could settle a forgery in the real ledger under 118 of 4,000 seeds with 24 peers, 102 of 2,000 with 62, and 20 of 600 with 200.
- The exhaustive search went through 79,083 states of one casting, of 504, with two teams of two and a peer left over.
- 964 drawn nights with liars, with the risk raised until there were teams, kept every promise. The ordinary sweep has next to no teams, as its fleets are small, so `TestDrawnNightsWithTeams` plays a few.
- 25 peers of 991d55c were killed at about half of a job, and run again with teams. All copies were exact. The three whose events were counted fetched only what they had not saved.

`TestTheRiskIsReal` now takes the job's own table and orders. Its limits are the same.

## Not done

**`attack-800` under the quorum rule misses two floors.** In one run the peers held 88% after 90 s, or 2.25 floors, with 32 cores nearly 90% busy. The fleet had made most of its reads by 40 s.
A run at half the rates did not start, as the lab ran out of open files, so it is not shown that the machine is the cause.

A tree in which only some files have a hash has no teams. It would need a table for each kind of piece.

## The rules in detail

### How orders are made

One shuffle of the roster is cut into teams of r peers. It is drawn from the
[job's seed](../docs/design/security.md#assumptions-that-matter), so each night has new teams. The teams take turns
at the pieces. A piece's order goes round its team, and continues with its **tail**: the piece's own
shuffle of the roster, less the team. Peers that are left over are in no team, and read only in tails.

A unanimous team settles a root. If a member is silent or lies, the quorum is a longer prefix of the
order, as it is without teams. Each piece has its own tail, so that work is spread over the whole
fleet.

r is the smallest size at which the chance that some team is all liars is within 60% of the risk.
A job has no teams in these cases:

- Its members would read more than a peer does without teams, because too many are left over.
- A quorum without teams is already ℓ+1 votes. Such a job takes no risk and needs no seed, and teams
  do not change that.
- Its rule is not the quorum rule. That includes a tree in which only some files have a trusted hash.

### What they cost

- An attacker who breaks into chosen machines after the seed is drawn needs 25 of them instead of 32.
- Under `--trust-orders`, an attacker who can try out file names offline has about the same chance
  with each name, but tests a name with one shuffle instead of one for each piece.
- The ceiling is higher, because a scheduler that knows the teams can delay whole ones. The bound
  supposes that it has done so to every team, so it is not tight.

### Tests

| Test | Shows |
|---|---|
| `quorum.TestTablesWithTeamsKeepTheRisk` | The sum in step 4, recounted in whole numbers |
| `order.TestEveryOrderIsEquallyLikelyWithTeams` | Step 1 |
| `ledger.TestTeamsCanBeForgedOnNoMoreNightsThanTheRiskAllows` | At a risk of 5%, how many real seeds let fixed liars settle a forgery in the real ledger |
| `explore.TestSmallFleets`, with the twist `teams` | No wrong byte, overspending or standstill in any state of two teams and a peer that is left over |
| `quorum.TestNoTeamIsUnluckierThanTheCeilingSupposes` | The ceiling's bound for each piece, against every set of faulty peers |
