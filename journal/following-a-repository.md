# How an agent follows a repository, and prepares a version

**Problem.** An agent could not name a release, return to one, test one before the switch, or let a few nodes go first.

**One version for each name.** Two names with the same content could have shared a folder. But `--keep`, `--prepare`, the hook and the local files all count by name,
so each would have needed a special case. With a folder for each name, the only new rule is that versions with different labels are never alike. Clones and hard links save the room.

**Every move of the pointer starts a sync.** A promotion or a rollback could just turn the link, but whatever is shown must have been read back in this run. A new sync in the
kept folder does that with no further code, and repairs what it finds. Three agents went back in 0.9 s, for 35 kB from the vault.

**A roll-out is two syncs in turn.** Running both at once would have needed two of everything in the agent. Every node takes the current release first, unless it has that
already, and then the roll-out's. The order is the same everywhere, so even a new fleet with `--beta 0` finishes both.

**Kept releases are served on demand.** The port already routes a call by its job, so each kept release is a job on a further `mesh.Host` of the same dataset.

| Option | Why it was or was not taken |
|---|---|
| Start a job for every kept release | Each switch would read back the release that it had just left, and each job holds its list of files in memory |
| Never stop a finished job | No extra reading, but the same memory, and a day of releases can be many |
| Start one when a follower asks (taken) | The follower waits for a check, of five seconds at most, and for the read-back |

Nodes that are still on the last release call with its job every night. Counting only followers was tried, but those lag too, and in a fleet with no roster every caller is one.
So a caller counts only if its greeting shows that it asked the vault for something else than this node did, as with `--release OLD`. The current release of a roll-out is always served, since members may need it.
These jobs stop while a sync inherits from their folders.

**`--prepare` is checked by reading.** Comparing change times would be cheaper, but misses a write through a mapping on tmpfs and one within a tick of the clock. Read-only hard links
do not stop root or a `chmod`, so under `--prepare` nothing is linked. Both costs are open to later work.

**The mark is negative.** A version is marked from before its folder appears until it has passed. So versions from before the flag need no conversion, and `mete run` can see the mark as any user.

**Local files are carried twice.** A model tester found that files made during a roll-out, after the first carry, were pruned with the old version. The switch now carries whatever has changed since.

**Left to do.**

- A follower cannot yet take a part of a release from a fleet that has the whole, since its choice of files is part of the job's ID.
- A kept release is not served if its folder cannot host the present job as it stands, as after a change of `--rule`.
- A change of times alone at a plain source is still set in the version in use at the next start, even if a job holds it.

## Local files that are deleted during a roll-out

A model tester deleted a local file after the next version had been prepared, and the file came back at the switch. We built a mend that removed each carried file
that the version in use no longer had, and undid it. A second reader found two ways in which it would delete the only copy: a rollback in between to a version that never had the file,
and a `--prepare` command that moves the file over. A file that comes back costs less than one that is lost.

## A `--prepare` that cleans up after the agent's death

`TestAPrepareThatWasCutShortEndsBeforeItRunsAgain` failed once. The command's output is a pipe to the agent, so after a kill any line that it printed
ended it with `SIGPIPE`, before its trap had run. The guard now holds the pipe open. The test's trap prints a line, which made it fail in four runs of four before the mend.
