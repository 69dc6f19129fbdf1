# Trusted members with hostile followers

**Decision:** where followers may lie, no follower's word paces a member, a forging follower is banned at its first forgery, and a follower earns its requests and its first copies by delivering.

## The problem

With 32 trusted members and `--liars 0`, the fleet reads one copy however many followers lie. But in the simulator, 300 hostile followers of 800 made the slowest honest node take 2.05 floors, and 720 made it take 3.39.
With none it took 1.42. The vault is slow in these nights: it takes 25 readers to fill a link, so the members need 0.78 floors for their reads alone.

## Where the time went

We counted the pieces that passed between members, honest followers and hostile ones in each 6 s, and played each tactic alone. These nights have 400 followers, of which 150 are hostile, and a floor of 40 s.

| Tactic | Slowest member | Slowest follower | What the counts showed |
|---|--:|--:|---|
| None | 1.25 | 1.30 | Members give half of their uplinks to followers, and followers' links are 94% full after 18 s. |
| `hide` | 1.39 | 1.77 | Hostile callers hold the members' places, so followers get a sixth of those uplinks at first. Takers get an eighth of every honest uplink. |
| `stall` | 1.66 | 1.77 | No new piece left the members for 12 s in mid-job. The followers' heartbeats claimed to hold everything, and the members paced their reads by the furthest neighbour. |
| `forge` | 2.33 | 3.25 | The same pause. Forgeries also filled a third of each member's downlink and half of each follower's, since a forger was only muted after nine of them. |
| All four in turn | 1.79 | 1.96 | |

We had guessed that places and uplinks were the cause. In fact the members themselves were late, and every follower waited for them.

## What each change gained

The changes are added one after another, in that night with all four tactics. Each figure is one seed, and the slowest follower varies by about 0.1 between seeds.

| Change | Slowest member | Median follower | Slowest follower |
|---|--:|--:|--:|
| None | 1.79 | 1.80 | 1.96 |
| A member believes no follower's lead, and a follower believes only one that has delivered | 1.42 | 1.46 | 1.93 |
| A follower that sends a root which no member has signed is banned | 1.35 | 1.40 | 1.69 |
| A caller's wait for its next turn at a member doubles with each turn | 1.32 | 1.39 | 1.50 |
| A member fetches nothing from afar on a follower's offer. Copies into a zone fell from 1.74 to 1.20 | 1.32 | 1.36 | 1.64 |
| First copies are not dealt to a follower that has only taken | 1.31 | 1.35 | 1.46 |

These gained nothing that stood out from the noise at 800 followers, and were left out: naming no caller that had let a node down or had pestered it, resting a member's rings with two givers instead of three,
and banning a late follower to make room. Charging idle takers four times more gained 0.02 at the median, and would slow honest latecomers.

Real processes showed two more things.

- A forger sent each victim a whole window before its first piece was checked. A new follower now gets one request, and one more for each sound piece. Among 60 processes that took the slowest from 2.64 floors to 2.45, in a job of 16 s.
- With `--liars 0` the job still had the large pieces that spare a quorum its claims, eight for each member. Behind a slow vault the first took 16 s to read. With the crash rule's 32, a fleet of 140 with nobody hostile went from 1.84 floors to 1.36.

## Results

| Simulated, 32 members and 800 followers: the slowest honest node's floors | Before | After |
|---|--:|--:|
| None hostile | 1.42 | 1.42 |
| 300 hostile, all four tactics; seeds 1 to 3 after | 2.05 | 1.66, 1.60, 1.58 |
| … behind a vault that gives six copies in a floor | 1.63 | 1.45 |
| 300 that all `hide` | 2.40 | 1.92 |
| 300 that all `forge` | 3.90 | 1.56 |
| 720 hostile | 3.39 | 3.15 |

The first, third and fifth rows after the change were measured with a variant in which followers also made pestering callers wait, which gave 2.58 to 3.31 with 720 hostile.

These runs have 800 real processes on 32 cores: 32 members, 468 honest followers and 300 hostile ones, with 40 MB on links of 4 Mbit/s. Every honest copy was exact. **Both miss the goal of 1.5 floors.**

| Network | Median, slowest, in floors | Copies read | Caveat |
|---|--:|--:|---|
| The lab's relay: `mete-lab run scenarios/hostile-followers-800.json` | 1.56, 1.72 | 1.035 | The host took 18% of the processors, and the relay turned away 20,000 dials for want of open files. |
| Kernel links, with the outside harness | 1.88, 1.88 | 1.03 | The host took 8%. |

## What stands in the way

The members' uplinks do. In the lab's run each member sent 1.54 copies in 124 s, which is all that its link could carry, and used three times a follower's processor time. In the other run all nodes gained a steady 57% of their links' rate,
in step with the members. Only about half a copy of each member's traffic is needed to feed the zones. The rest goes to other members, to takers, and to handshakes.

Each member is called about 20 times a second by its zone's hostile followers. We estimate a call at 4 kB each way, which is a sixth of a link of 4 Mbit/s, but under a thousandth of a real one. That part was not measured by itself.
A member cannot tell who calls until the handshake is over, so the next step is to pace handshakes by the uplink's speed, and to have members leave each other's feeding to their followers sooner.

## A follower that held a forgery never looked further

A model tester found that a late follower could hang under the checksum rule. The honest members had left, two lying members gave it a forged piece, and its file failed the checksum. It then lacked no piece, so it was never hungry,
and never called the finished followers at its `--join` addresses. It now asks one of those every 8 s while a file is in doubt.
