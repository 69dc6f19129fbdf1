# Only the disk says that it is full

**The problem.** Five functions estimated a copy's size, and none allowed for holes or inodes. Five deleted for room, each by its own test, such as "under a tenth is free".
So estimates failed syncs that fitted, and versions and saved bytes went while the disk had room.

**The rule.** One estimate, `store.RoomFor`, orders syncs. Saved bytes and kept versions go only after a write, `--prepare` or the hook has found the disk full.
`makeRoom` then frees one thing, from any dataset of the process on that disk, and the work is tried again. The manual lists the order.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How does one dataset prune another? | Each job leaves a copy of what it needs on a shelf, and closes the shelf while it inherits or switches. | Asking the other's goroutine, which may be in a `--prepare` for hours, or may not exist. |
| What if the sync ahead is stuck? | It loses its turn after 30 seconds with nothing saved. | Deleting versions until both fit, since an estimate would then delete. |
| How do separate processes take turns? | On a tight disk a job holds all its remaining blocks in one file, or none. The disk is the account, whatever the users and containers. | Locks on the mount point. Containers see different ones, and two members of one fleet could wait for each other. |
| What about deleted files that a node has open for deltas? | The node closes them when a sync lacks room. | Waiting out their minute. In the seeded test that held up a sync for 57 seconds. |
| How is a command's failure told from a full disk? | The free room is watched while it runs. "No space left" in its output widens the margin to a tenth of the disk, and at least 128 MiB. | Those words alone, since they may be about another disk, and every version would go. |
| What becomes of a failed `--prepare`'s files? | A note lists what was there before the run. The rest is set aside before the next run, unless [it is known to be the command's](who-made-a-file.md) after a full disk. | Always setting them aside, which would use up each bit of room that is freed. Clearing all but the `--local` files, since a version that is fetched again may hold a user's files. |
| What if a release can never fit? | A lower bound of its need is held to an upper bound of what could be freed, and no version goes. | Deleting them all first. |

**What failed.** At first a jam was broken by exactly the bytes that the winner lacked, and only from a sync that had failed. The records then did not fit, the loser was mostly waiting and not failed,
and the two took turns at failing for 35 seconds. The winner now counts its records, and a sync that waits for more than is free counts as jammed.

**The costs.**

- Old versions stay until a sync needs their room, so other programs may find the disk fuller.
- Each thing that is freed costs a new try of the sync, or a new run of the command.
- A sync that gives up saved files to break a jam buys them again.
- On a tight disk, a sync takes its room at its start and not as it goes.

**What is left.** Two `get`s of 60 MB began together on ext4 with room for 100 MB. With files of 2 MB, one finished in 8 trials of 8, against 1 of 4 before. With files of 100 kB it was 3 of 8, against 1 of 4.
There the loser takes the disk to its last block, and a write of the winner then fails although it has given back room for it. That needs writes that go into the held blocks themselves.
A command that is refused a reservation gets no room if it does not say so, or if over a tenth of the disk is free.
Between separate processes no inodes are held, and nothing under a quota or on a disk that cannot reserve blocks. One process never deletes another's versions.
