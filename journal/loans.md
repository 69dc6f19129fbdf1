# Lending sealed bytes across jobs

**Problem.** A job's ID covers its roster, its flags and its choice of files, and only the nodes of one job shared data. A follower with `--include` sat at 0% beside
peers that had its files. Old releases were served by starting a whole job for each, which first read the version back, stopped at every sync, and could not run in a
folder that was made under other flags.

**The rule.** Any admitted node lends the entries of a seal's table that it holds. [The design page](../docs/design/protocol.md#loans-between-jobs) has the details.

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

## The rules in detail

### What is lent

A borrower names its seal's table by a hash, and asks for entries of that table. An entry is one piece of a large file,
or one small file, so it does not matter which files either side has selected. A lender answers from its running job,
or from a release that it keeps under `--release`.

- A lender holds each entry of a kept release to its recorded hash before it sends it. So it never sends a local
  file, or what a user has written over one of the release's.
- Only a node that has read a release's seal can name its table. A node that was admitted after that release was current may borrow it all the same.
- A loan only reads. It takes no lock, does not count as a [hold](../docs/agents.md#hold-a-version-while-a-job-runs), and needs no read-back of the
  release. The release's list of files is in memory from the first borrower until 30 s after the last.
- A borrower asks only for the small files that it lacks. Large files travel in whole pieces, and not as [deltas](../docs/design/scheduling.md#deltas).
- Loans count towards `--upload-limit` and `--download-limit`.

### Whom a node calls

A follower that has chosen a release or a part borrows as soon as it meets a node that chose otherwise. Any other node
under a seal borrows once it waits, or once it has met another job and its own has brought nothing for a second.
With no roster, a node that loans are feeding takes no seat, and reads nothing on advice.

- It calls the members in its own region, the addresses of `--join`, and the followers that it has met, in a random order. It calls other
  regions once those have brought no piece for a second, or else twice a minute. It makes at most one call a second after the first few.
- It uses up to four lenders at once. Every five seconds it drops those that have brought no sound piece, and the slowest of four if it is far behind, or every fourth time. That time
  doubles whenever no piece has come, so even the slowest link gets one through. A piece that does not match the seal ends its loan at once.
- A lender serves six members and six followers at once, each six from two kept releases at most. After ten seconds and four pieces, or after two minutes, a borrower gives way to a newcomer.
- Each answer names up to eight other borrowers of that release. They lend what they have so far, so a crowd of followers needs few copies from the members.

Lying lenders can only cost time, but many of them can cost a lot. A `get` that would exit stays while it is lending, for an hour at most.
