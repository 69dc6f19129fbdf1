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
| What becomes of a failed `--prepare`'s files? | A note lists what was there before the run. The rest is set aside before the next run, and deleted once [a later run has made it again](who-made-a-file.md). | Always setting them aside, which would use up each bit of room that is freed. Clearing all but the `--local` files, since a version that is fetched again may hold a user's files. |
| What if a release can never fit? | A lower bound of its need is held to an upper bound of what could be freed, and no version goes. | Deleting them all first. |

**What failed.** At first a jam was broken by exactly the bytes that the winner lacked, and only from a sync that had failed. The records then did not fit, the loser was mostly waiting and not failed,
and the two took turns at failing for 35 seconds. The winner now counts its records, and a sync that waits for more than is free counts as jammed.

**The costs.**

- Old versions stay until a sync needs their room, so other programs may find the disk fuller.
- Each thing that is freed costs a new try of the sync, or a new run of the command.
- A sync that gives up saved files to break a jam buys them again.
- On a tight disk, a sync takes its room at its start and not as it goes.

**Small files and inodes.** Two `get`s of 60 MB began together on a disk with room for 100 MB. With files of 10 or 100 kB, both failed in 21 trials of 64 on ext4 and tmpfs, and in all 32 where inodes were the limit.
The loser took the disk to its last block, and so got the shares that the winner gave back just before it wrote them.

A small file's share now stays held until its write. A job with a pledge also makes an entry in the disk's account, which is a set of read locks on the mount point, each as long as the inodes that its job still needs.
Nobody waits for those locks, so two members of one fleet cannot wait for each other. While another process has an entry, a job with no pledge uses at most half of the free blocks, and none of the inodes unless both fit.
Both then failed in none of 64 trials with small files, and none of 32 for inodes. The cost is that such a job can fail although it would have fitted, if it needs far less than its estimate.

**What is left.** A command that is refused a reservation gets no room if it does not say so, or if over a tenth of the disk is free.
Between separate processes nothing is held under a quota, and no blocks on a disk that cannot reserve them. Containers that see different mount points share no account. One process never deletes another's versions.
