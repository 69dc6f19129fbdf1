# A peer whose disk damages everything

2027-01-05. **Decision:** such a peer stands aside, and gives up if its repairs do not hold. This stands.

## The problem

Three peers of 41 whose copies were damaged as they filled slowed the sound ones from 1.07 to 1.4 floors. The lab
(`scenarios/sick-disks.json`) and the simulator (`sick-disks`, `dying-disks`) both showed it, with one disk in ten.

The fleet's reads stood still until 80% was held, and only then rose by a tenth. The sick peer had read its part, and could
give it to nobody. But it was heard from, so nobody suspected it, or replaced it as an importer. Its pieces
waited for the stall at the end. It also took a whole copy from uplinks that had none to spare.

## What was tried

Simulated, 40 peers under the crash rule, every write damaged, medians of three seeds. A quiet night takes 1.06.

| | Floors | Worst reads, shares |
|---|--:|--:|
| Before | 1.45 | 2.97 |
| The others treat it as a taker, as they would a liar | 1.42 | 2.38 |
| It lets itself be suspected | 1.40 | 0.82 |
| And says that it is thin, so that nobody imports through it | 1.27 | 0.82 |
| And asks only neighbours that are done | 1.12 | 6.99 |
| Or asks one neighbour at a time | 1.16 | 6.95 |
| **That, and does not take its own restraint for a stall** | 1.12 | 0.82 |

Rationing takers did nothing, as they may have half of each uplink. So the mend is on the sick peer's side, which
knows within seconds: its neighbours complain, and it reads those pieces back. Four losses of what it wrote in this run make
it sick, for up to 75 s after the last. It uses only words that thin peers had already. A *liar* that does the same
damage is left to the rules for withholders and takers.

With real processes, 40 at 20 Mbit/s on a machine of eight cores, the slowest sound peer took:

| Damage | Rule | Before (84285fd) | After (3a326dd) |
|---|---|--:|--:|
| each piece once | crash | 1.34 | 1.12 |
| every write | crash, three seeds | 1.63 (one seed) | 1.13, 1.07, 1.09 |
| | seal; checksum; quorum | | 1.07; 1.07; 1.10 |

At 5c32615 three new seeds took 1.11, 1.07 and 1.11. With pieces of 230 kB at 60 Mbit/s, two took 1.07 and 1.08, against 1.71 before.

## A bill without end

A peer that is alone, or under the direct rule, repairs from the vault. One with such a disk read 12.5 copies in 25 s, and would
never have stopped. Now the fourth loss of one piece ends the run; it read 3.0. An agent tries again, at gaps that double.
