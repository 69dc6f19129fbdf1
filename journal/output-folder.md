# The output folder: only what mete made

**2027-01-05. One receipt says what mete made, one function removes it, and the rest is set aside. A damaged
copy stays in place. This stands.**

**Problem.** Used as an operator would use it, mete deleted files that were not its own and opened up copies that
had been closed. Three places removed things, each on a guess of its own: the swap, by a list of names; a fresh job,
by deleting the stage, into which a repair had moved the whole output; and the agent, with `RemoveAll`. Ten scripts,
`output-*.txtar` and `agent-{prune,damage,repair}.txtar`, all failed on the code as it was.

## The design
- The receipt has a *stamp* for each entry: type, size, modification time and inode.
- Whatever leaves the output is first renamed into the state folder. `sweep` judges it there, removes what the receipt
  vouches for, and renames the remains to `PATH.set-aside-N`. The earlier check only spares the vault a wasted read;
  a file that turns up after it is still safe. The remains keep their own folders, and so their permissions.
- Nothing at the output is written to. A repair copies one file to the stage, by the code that already split hard links.
- The state folder is 0700 and must be this user's. `store.OS` follows no link in any part of a path.
- Permissions are given just before the move, from whatever is about to be replaced.

## Options
These were weighed on paper, and only the chosen side was built.

| Question | Chosen | Rejected |
|---|---|---|
| How is a file known? | By its stamp. If that has changed, by its hashes (`Reclaim`) | By hashes alone: a pass over the old copy every night, and rot would be set aside. By stamp alone: one `touch` against a scratch disk's purge would set aside 40 GB. By inode alone: `cp mine ref.fa` keeps it. By change time: chmod and mete's own links move it |
| A user's file in the tree, on a new night | Refuse, with flags for the other answers | Carry it over: last night's `.fai` beside tonight's `.fa` gives wrong answers, and the copy is no longer exact |
| A damaged file, during repair | Leave it until the mended one is ready | Take it away: a glob then silently lacks a file, and a dataset of one file has no `current`. This is now done only if the disk is full |
| Sharing between versions | Clone; else a read-only link; for root, a copy | Always copy: three versions take three times the space on ext4. Always link: root writes through 0444. The immutable flag: it defeats `rm -rf`, and needs a capability |
| Links planted in a path | Refuse them in the one place where paths meet the kernel | Check before each use: there is a gap between the check and the use |

## What was assumed, and what happened when it was not so
"By hand" means once, with real programs against nginx, on Linux.

| Assumption | Broken by | Now |
|---|---|---|
| **store:** a file at `--out` may be overwritten | `output-foreign` | Refused |
| A file with mete's name is mete's | `output-foreign`; a FIFO, by hand | Set aside |
| The stage holds only mete's files | `output-foreign-tree` | True, as nothing is withdrawn |
| A folder in the copy is on the copy's disk | a bind mount, `output-mounts` | Refused |
| No files means that the data was deleted | `output-empty` | Refused |
| An empty folder is as good as nothing | `output-folder`, `output-access` | A file is refused; a tree takes its mode |
| What has the state folder's name is the state folder | `output-planted`, `TestOtherUsers` | Refused; so is a planted evidence folder, though that was not tried |
| A path stays what it was | `TestNoLinkLeadsOutOfTheCopy` | Links are not followed |
| What is at `--out` is the user's own | another's folder in a sticky one, `TestOtherUsers` | Refused |
| The umask says who may read | `output-access`, `TestAccessListsAreHandedOn` | The last copy does |
| The stage may be as open as any folder | `output-access` | It is private |
| mete may give a file its old group | another user, by hand | The group gets nothing |
| mete may write to its own folders | `chmod -R a-w`, `output-access` | It lends itself the right, and gives it back |
| mete can delete its own files | `chattr +i`, by hand | Set aside |
| There is room to repair | a tmpfs, by hand; `TestRepairWithNoRoomForACopy` | Rot is mended in place. A file that was written to waits for room |
| A damaged file can be read | `TestAnUnreadableSectorIsFetchedAgain` | Those pieces are fetched again |
| The receipt is there, and in this format | `TestALostReceiptSetsTheCopyAside`; the last build's, by hand | Set aside; read, and its files hashed once |
| The kernel has `openat2`, `statx` and `renameat2` | `TestWithoutModernSystemCalls`; overlayfs, by hand | Falls back |
| One process has the output | the state folder deleted in mid-run, by hand | The lock goes with it. The copy was right, but the second process was stopped only by its port. Not mended |
| **replica:** nobody writes to a shared file | `agent-damage`; XFS and another user, by hand | Cloned, read-only or copied. On XFS a second version of 21 MB took 16 kB |
| **agent:** a version holds only the dataset | `agent-prune`; a mount, by hand | Set aside |
| `current` stays a link of mete's | `agent-prune` | Checked at each switch |
| Nobody reads `current` during a repair | `agent-repair` | It stays |
| **deploy:** the key's folder on a scratch disk is the user's | a link, by hand, with a stand-in for `srun` | It is the user's own and private, or the job stops |
| The unit never needs to set setgid | not run: there was no systemd | `RestrictSUIDSGID` is gone |

## What failed, and wrong guesses
- `TestNoCrashLosesAUsersFile` stops a sync, a repair or a prune after every operation. It found a fault in the new repair:
  after a kill just past the rename, the next run had nothing left to move and so synced nothing, and a power cut then
  brought back the damaged file after `done`.
- It also found that a power cut could bring mete's deleted files back among those set aside.
- The fallback for a rename that must not replace looked at the target before the source. On a disk that lacks such
  renames, as NFS does, every second night failed. The disk in memory could not show that; `strace` did.
- A damaged receipt is still a sign that the output is mete's, but a deleted one would have turned into a refusal.
  An empty folder, which has nothing to rot, now gives that sign.
- The simulator held that a rotten output is gone by the time that a piece of it is rewritten. That was the
  withdrawal. It now excuses rot only before `done`, and only in the very file that rotted.

The first format of the state had one more hazard, which this does not undo: if an older build was stopped in mid-repair,
its stage holds the user's files, and the next version deletes them.

## For later
A stamp is close to what is needed to skip hashing an unchanged file. That will want the change time too, taken
after mete's own renames and links.

## The rules in detail

### The receipt

The receipt records the size, modification time, change time and inode of every file that mete put
at the output. A file with wrong bytes and a new change time may have been edited, so it is set
aside rather than repaired. That includes bit rot in a file that you have linked or given another
mode. On tmpfs, FUSE and network disks a write may move no time, so there mete hashes each file
before it removes it, and sets aside any that differs.

No single bad block in the state of a finished copy costs a read from the vault. An unfinished job
has a second copy of its pieces' hashes too, but a power cut may take that. If the receipt is lost, the next run recognises mete's
files by their bytes and writes a new one. `mete verify` refuses the copy until then.

A finished copy that was moved away, whole or in part, is recognised when it comes back. When `get`
resumes a finished copy, it warns of any files there that are not part of the dataset, as after a
restore of an older backup.

A new job of the same files, as with another size of fleet, takes a finished copy over as it stands,
and leaves your files in it. If one of mete's files has been edited or damaged, the copy is replaced
as by a new version.

Under `get`, `--delete-foreign` deletes only from the very folder that mete made, which it knows by its
inode number and time of birth. Another folder with most of the receipt's files, by name and size, may
be a restored copy or your own. It is replaced, but your files in it are set aside. Any other folder
is refused.

You may give an empty folder as the output of a tree, or an empty file as the output of anything,
and the copy takes over its permissions. A file never replaces a folder of yours.

### Setting files aside

- What is set aside is no more open than it was. A `set_aside` event gives the place and the names.
- A file of mete's that the disk refuses to delete is set aside too.
- A folder that mete may not read is set aside whole. `get` needs `--force` or `--delete-foreign`
  for that, while an agent does it with no flag and no warning. The files that replace those in the
  folder are open only to their owner, and so are their successors until you open them. An output
  that is itself unreadable is refused.
- If an agent's version is a single file, `--delete-foreign` also deletes files that are named after
  it, such as `VERSION.fai`. Without the flag they stay, with a warning.

### Other processes

- Whoever may write to the folder that holds the output can swap the copy for anything, unless that
  folder is sticky. They gain nothing more, because mete follows no link that they plant, writes
  through no hard link in its state, and changes nothing in a state folder that it does not own.
- On a file system that cannot exchange two folders atomically, such as NFS, a tree is absent for a
  moment while `get` replaces it. After a crash in that moment the tree is in the state folder, and
  the next run puts it back.
- `get` refuses a running agent's folder and link, and any output that is named like an agent's
  version. An agent refuses a running `get`'s output. An agent reuses what the same user's `get`
  saved for its folder, finished or not, and leaves those files in place.
- The lock is in the state folder. If you delete that folder while mete runs, the run saves and
  publishes nothing more. `get` fails, and an agent takes the lock again.
- Some shared disks keep each machine's locks to that machine. So on any disk that is not local, mete
  also keeps a claim file, which it renews every three seconds. A second machine is refused while the
  claim is renewed, and takes over once it has stood still for a minute. A run that was paused for
  that long then stops before its next change to the disk, and does not say `done`. An agent reports
  `failed` until it can take the folder again.
- A call that the paused machine had already begun can still arrive. So the renames that publish or
  prune a copy go through a folder that the second machine removes, and the file server refuses them.
  The second machine also gives the unfinished files and their records new names, and makes its own
  copy of each, so that a late write or removal finds nothing. That needs room for the largest file.
  If a copy cannot be made, the run stops and says how to go on. The second machine cannot end a hook
  that is running on the first.
- A `get` that is only waiting gives way to the next `get` on the same output. It counts as waiting
  when it has emitted `waiting`, when the vault has not given its first answer for ten seconds and,
  unless it has `--linger`, when it is done or has found the hash wrong. The later run lists the
  vault and works out its job first, so a mistyped command displaces nothing.
