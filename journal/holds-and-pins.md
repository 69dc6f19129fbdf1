# Holding versions, and recording where `current` was pointed

## Holds

**Problem.** An agent pruned the version that a running job was reading, at the third release after the job began
(pruning-deletes-running-jobs-data). Jobs run as other users, so the agent cannot look in /proc, and they cannot write to its folder.

| Option | Why it was or was not taken |
|---|---|
| Lease files, written by the job | They need a folder that all may write to, and a way to tell a dead job's lease |
| Looking for open files in /proc | It needs root, and misses a job that is between two files |
| A shared `flock` on the version's folder (taken) | It needs only leave to read, ends with the job, and works from a shell or a container |

The agent holds the lock exclusively from before it looks at a version until that is gone. `mete run` locks, and then checks that the path still
leads to the locked folder; if not, it reads `current` again. `TestAHoldThatRacesWithPruningKeepsItsVersion` plays that race.

`mete run` stays as the command's parent, and the command inherits the lock too. With `exec` alone, a command that closes its descriptors would lose the
hold, and a daemon that it left would keep the hold for ever. With the parent alone, a kill of mete would end the hold under a running command.

The hook used to prune its own version when it ended, from its own goroutine, which needed five functions to call that off again. Now only the sync's
goroutine prunes. It remembers the versions that it spared, and looks at those at each check. The hook's version is spared like a held one. The hook
does not take the `flock` itself, since a hook that locks `$1` exclusively would then wait for ever.

An age counts from when `current` left a version. The first design had those times in the one record. But an old copy of that record, as from a backup,
would then make the newer versions look unused. So each version has a note of its own, with a counter for the order, since clocks can go back.

## Pins

**Problem.** The agent inferred who had moved `current` from the birth and change times of the link, the lock and its own history. Each mend broke another case.

**Rule.** The agent writes where it will point the link, before it does so. A link that leads anywhere else is pinned until other content comes.
Whether the link is pinned is worked out from the disk each time and never stored. So a restore that brings back the link before the record pins the node only for that moment.

A restored link with no record, and an old link that an operator moves into place, leave the very same disk. Two tests asked for opposite outcomes of that one state.
It is now a pin, since the other choice would put a rejected release back in silence.

One use of a time is left, in `agent/upgrade.go`. It runs once, for a folder with no record, because releases up to dea0d410 recorded no rollback.

One hash of the digest, modes and links was not enough to name content. A seal that arrives late adds modes to the same release, and would have ended the pin.
So `contentID` also says where its sums came from, and sums of different origin are not compared.

The outside check new-roster-undoes-rollback waited for a `failed` event. It holds with this one change:

    -need(lambda: all(run.said("failed") for run in runs), 30, "the agents to report the link")
    +need(lambda: all(run.said("pinned") for run in runs), 30, "the agents to report the link")

pruning-deletes-running-jobs-data holds as it is, and with `--keep 1` added to its agent. `bench/holds.sh` runs the whole job on real processes.
