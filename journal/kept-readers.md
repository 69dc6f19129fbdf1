# Keeping readers from one job to the next

## The problem

Orders were drawn from the job's ID, so any release or change of the roster gave every piece a new first reader. Shares are read early and spread slowly,
so the new reader seldom found its piece at a neighbour. A release of 1 kB in mid-sync cost 16 agents 1.5 to 1.6 copies, and a new member 1.8.
An agent also dropped its sync for each newer release. With a fifth of the files replaced every 5 s, it never switched.

## Options for the readers

| Option | Verdict |
|---|---|
| Tell the fleet at the start of a job which pieces somebody holds | Agents change jobs a second or so apart, and the first would buy their new shares before they heard. Liars could also claim everything |
| Rendezvous hashing as advice, beside the gate's orders | A peer that is cut off would read both its advised share and its rank 0 |
| Plain rendezvous hashing at rank 0 | It costs pieces × members hashes, and the busiest of 800 members gets about 1.5 times the mean |
| Hashing with bounded loads at rank 0 | Chosen. The load is exactly even, so the ceiling needs only to round up to whole stripes |
| The same at later ranks too | Whoever names the files could then stack the ranks against one peer. So the part of a dead member is still dealt again |

Dealing a whole job at once is the most stable, but left one member first for 40 of the first half's pieces where the mean was 25. That would hold up a checksum that
is computed as the file arrives, and a night on which one file has changed. So long files are dealt in blocks. The table gives the part of the pieces that move, as means of four
trials, before the last step was made exactly even.

| Members; files × pieces | New member: blocks of 2, 4, 8 rounds; no blocks | 1% more data, 4 rounds |
|---|---|---|
| 16; 4 × 134, where the size of a block doubles | 0.29, 0.24, 0.18; 0.16 | 0.003 |
| 24; 1 × 800 | 0.10, 0.10, 0.10; 0.08 | 0.009 |
| 100; 1 × 3,200 | 0.04, 0.04, 0.03; 0.05 | 0.012 |
| 800; 1 × 40,000 | 0.006, 0.007, 0.007; 0.03 | 0.009 |

Dealing takes 25 ms for 800 members and 40,000 pieces, and 0.27 s for 10,000 and 65,000.

A wrong guess: XXH3's seed was first used to number a member's points. For names of three bytes the seed cancels against the last byte, so "100" and "101" had the
same points, and dealing never ended. The points now come from one hash of the name, and dealing ends whatever the names are.

## Finishing a version

Always finishing the version under way would delay the newest by a whole read-back, and would run the hook on a release that its publisher has just replaced.
With readers kept, dropping a version costs next to nothing. So an agent drops the first version that is overtaken, and finishes from the second on.

The first attempt still starved. One member guessed that a reader was late, read a piece whose file had been replaced, and left for the newest version, which split the fleet.
So such a read now waits for a peer's copy.

The second attempt gave a version up once more than f members were suspect. With four agents and a release every 3 s, two runs in eight took over 60 releases to switch.
A brief false suspicion split the fleet, and each lone agent then held its own version for a patience, always out of step with the others. Now an agent holds a version only if k−f members
have shown up in it. The others follow each release at once, and so meet again.

## Results

| Change in mid-sync | Before | Now |
|---|---|---|
| A release of 1 kB among 16 real agents, in copies | 1.49 to 1.64 with a45b5564 | 1.00, in two runs |
| The same among 12 agents in one process, as the part that is read again | 94%, in one run with four times the data | 0.5% |
| One of those 12 leaves the roster, which alone costs 8% | 89%, likewise | 27% to 29% |
| A fifth of the files replaced every few seconds, 4 agents | No switch in 30 releases | All had switched within 12 releases, in 14 runs |

A new member was measured only by the deal's own tests, and not with real processes.

## What remains

- When the fleet's size changes the size of a piece, all readers are dealt again. Keys by byte offset would keep about two thirds of them.
- Pieces that were delegated, or taken over from a dead member, go back to their first reader in the next job. A node could tell its neighbours what it holds before they read.
- Pieces that were moved by a change of the roster are bought again even if their last reader still has them.
