# Who made a file

**The problem.** A run of `--prepare` or the hook that fills the disk leaves cut files. The next run must not meet them, and needs their room. But anybody may have written into the version meanwhile,
and a file does not say which process made it.

| Option | Outcome |
|---|---|
| Delete all that was born during the run | Rejected. It [deleted a user's files](bugs/prepare-deletes-bystanders-file.md) |
| Set it all aside | Rejected. Each run would fill the room that the last had freed, until no old version was left |
| Run the command in a private folder | Rejected. `$1` is the version's path, and commands write it into their output. A hook has to run in the version in use |
| An overlay, seccomp or ptrace | Rejected. They need privileges, or break `sudo` and the servers that a command leaves running |
| fanotify | Rejected. It names the writer only to root |
| Look at the open files of the command's processes in `/proc` | Built (079822b7), and undone. It [deleted a file that `mv` had brought from another disk](bugs/full-disk-deletes-moved-file.md), and missed the small files of an untar, which then kept the disk full |
| Delete only a file whose bytes another file still has | Rejected. A disk with room for the output once would never finish, since one cut output always stays |
| Set it all aside, and delete what a later run makes again | Chosen |

Who wrote a file was the wrong question. What matters is whether the command makes it again, and only another run shows that. A run that was cut counts if it has repeated the whole file, or at least 1 MiB of it.
A shorter match may be a header, as in the dump of a table that the first run has emptied.

The first try forgot what it had deleted. An untar then set aside the same two parts of its output in turn, for ever. So the agent keeps a hash of each file that was made twice, and at most 32 runs follow at once on such a deletion.

**The costs.** A tight disk takes two or three more runs. Output that differs in each run stays aside until somebody deletes it, and each such run can cost an old version.
Two runs that both move in a file of the same name and bytes, and both fill the disk, look like a command that makes that file.
Hooks are [left alone again](bugs/rerun-hook-meets-cut-files.md).

**A test that changed.** While the agent watched `/proc`, `debris.sh` waited until the file had been seen. It is now as it was before.
