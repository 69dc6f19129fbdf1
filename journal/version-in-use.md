# One owner for the version in use

## The problem

Five places judged the version that `current` leads to, and only the running job scrubbed and repaired anything. That job is of another release during a roll-out,
under a pin, after a rejection and outside the hours. Holds rested on an inode that the store could replace, retime or share without knowing of them.

## The rule

Each version has one verdict (`verdicts.go`): unread, intact, misshapen or rotten. Jobs, loans, the hook and the caretaker report to it.
Readiness, `mete status`, the hook that is owed and the choice of the next job all read it.

- **Finding damage.** The caretaker looks at 64 entries every few seconds, and at all entries once a minute or in a two-hundredth of the time. It reads the version back at the start, and then at the pace of the scrub, unless a job has the version.
- **Repairing it.** If the job is in that version, its try begins again, which checks and repairs as a restart does. Otherwise `pick` gives the job to the damaged release.
  That repair and the release that is due take turns: each keeps the job while it gains, so a release that the vault has forgotten holds up nothing. The wait between repairs of one version doubles, up to a day.
- **Holds** are the store's business (`store/held.go`), since it is the store that replaces inodes and sets times.

## Options that were weighed

| Option | Why not |
|---|---|
| Fetch a lost version into a new folder | The hook counts removals by folder, so a hook that removes its version would be fetched for without end. Taking the links away gives readers the same answer |
| Repair with no job, straight from peers and the vault | That would be a second path for reads, outside the bill and the ceiling |
| Hand missing files to the running node | It repairs only its own copy, so the other states would still need a second way. A new try costs a reading of the copy |
| Hold a lock file beside the version | The manual's `flock` recipe, and jobs that are running through an upgrade, lock the version itself |
| A hard link to each file while the hook runs | `gunzip` refuses a file with a second name. An open descriptor keeps the bytes and adds no name |
| Compare device numbers alone in `mete run` | They change with a restart, and a job may begin before the agent |

## What failed

The first look stood for a missing folder by an entry with no name, which a tree never matches, so a version that had come back was repaired again and again.
And an emptied folder comes back whole, as a new inode, which ended its holds. The test that crosses states with kinds of damage found both.

## What it costs

- A restart with the job in another release reads the version in use once more, beside that job.
- A restart in a roll-out runs the current release's job first, and reads two more trailers of seals.
- A repair of a missing file reads the whole copy back, and the node serves no peer until its new try has begun.
- A `chmod` that opens shared files copies them. A file that the hook deletes is copied twice, and takes its room again within seconds.
- A slow `--prepare` may be cut short a few times if releases come faster than it runs.
- A machine that dies in mid-hook on a shared disk holds up another machine's hook until the operator removes a file.
- New on disk: `note-passed`, `held-N` and `rescued` in a version's state folder, and on FUSE, overlays and network disks the link `versions/.locks-seen-through`.

## What is left

A damaged version of a plain source cannot be repaired once the vault has moved on, since no job can be made of it. The node says so, and is not ready after a restart.
The job that is done still puts back a removed link and notices the loss of its own folder (`checkServed`), because the switch that follows is its `Commit`.
