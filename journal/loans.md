# Lending sealed bytes across jobs

**Problem.** A job's ID covers its roster, its flags and its choice of files, and only the nodes of one job shared data. A follower with `--include` sat at 0% beside
peers that had its files. Old releases were served by starting a whole job for each, which first read the version back, stopped at every sync, and could not run in a
folder that was made under other flags.

**The rule.** Any admitted node lends the entries of a seal's table that it holds. [The design page](../docs/design/loans.md) has the details.

| Option | Why it was or was not taken |
|---|---|
| Take the selection out of the job's ID, and let a follower want only some pieces | The swarm would have carried it, with deltas. But packs mix chosen and unchosen files, the store would need holes, and it does nothing for old releases or other rosters |
| A job for each kept release (what there was) | See above. Its code is gone, with the second `mesh.Host` for each and the labels that remembered job IDs |
| Ask by file name and offset | Two releases can have one table under other names, as after a rename, and a lender would have had to tell them apart |
| Ask by the root of an extent | A lender would need an index of every root that it keeps, and a borrower could probe for files by their hashes |
| Ask by entry of the table (taken) | Four bytes for each file or piece. It is the same whatever either side has selected or packed |

Loans are outside the core, which gained one event. They reach `verify` by the same door as a neighbour's piece, and only under a root from the seal.

**Figures.** Two agents and one `get` on three shared cores, in memory, with a release of 757 MB: one file of 629 MB and 51,200 of 2 kB. Each is the whole `get`, with its
read-back, in two runs. a45b5564 has no releases, and the build before this one gave a follower with `--include` nothing.

| The follower wants | Seconds |
|---|--:|
| All of the current release, from the swarm | 2.4, 2.8 |
| All but one file, by loans | 2.4, 2.9 |
| All of a kept release, by loans | 2.5, 2.6 |
| The large file, by loans | 1.1, 1.3 |
| The small files, by loans | 1.9, 2.1 |
| The large file under `--download-limit 100MB`, whose floor is 6.3 s (one run) | 6.5 |

With three members and sixteen followers that all start together, on links of 10 MB/s and a busy machine, a part of 53 MB took 10.1 to 11.5 s in four runs. The whole 63 MB took the swarm 9.7 and 12.3 s.
A later release with an insertion in a large file and 50 new small files moved 342 to 582 kB to a follower that borrowed, and 103 kB to one in the swarm.

**What failed.**

- One such run took 42 s, and we guessed that the followers had met only each other. A mend for that changed nothing, and was taken out. The audit had been running on the same cores.
- The first window was never under 256 kB. On a slow link one lender was then asked for everything, the idle ones asked for it all again, and a loan took over 1.5 floors. The window now starts at two pieces.
  A loan whose queue had run dry then still asked for what others were waiting for, though new pieces were left, and took 1.1 to 1.7 floors at 10 kB/s. With new pieces first it took 0.99 in each of 20 runs, as the limit allows a first burst.
- With no roster, three nodes that wanted the same part met each other first, took the seats of their own job, and bought the part from the vault. A node that a loan has fed in the last five seconds now reads nothing on advice.
  A first try only kept it from taking a seat, which came too late.
- The jobs for kept releases had repaired them, and a loan does not. In a roll-out with `--beta 0`, a member that had lost its disk would have waited for ever for the one damaged copy. The lender now syncs that release again.
- A node called other regions only while it had no lender. In the audit's seasons, a follower whose region held only liars and a rotten copy then waited for 30 to 60 s beside lenders that gave nothing. It now goes by the pieces that have come.

**Tests that changed.** Three tests checked that no kept release was read back unasked, by a log line that is gone with those jobs. Their other checks stay.
`TestANodeThatLagsNeitherStartsNorHidesARequestForAKeptRelease` is now `TestANodeThatLagsDoesNotHideARequestForAKeptRelease`.

**Left to do.**

- A changed large file is borrowed in whole pieces. Pieces that have only moved are not found by a delta, unless the seal says where they were.
- Only versions under `--release` are lent once their job has ended. A plain sealed source lends from its running job alone.
- No fleet of over 31 borrowers was tried, and that one was in memory.
