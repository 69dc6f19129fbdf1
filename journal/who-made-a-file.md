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
| Look at the open files of the command's processes in `/proc` | Chosen |

The agent looks eight times while a writer at 4 GiB a second could fill the free room, at least every 100 ms, and for at most a third of one core's time. A file counts only if it was born during the run,
since a command may move an older file in and then write to it. A `head` that filled 14 MB of tmpfs was seen in 20 runs of 20, and in 15 of 15 beside eight busy loops on four cores.

What was not seen is set aside. A later run's file is deleted if a namesake that was set aside begins with all its bytes, so a command that repeats itself leaves one output's worth at most.

**The costs.** A command that writes many small files can need twice its room after a full disk, and what was set aside stays until somebody deletes it.
A file that a job finishes in the version in use, during a hook that then finds the disk full, is set aside with the hook's.

**A test that changed.** `debris.sh` relied on the deletion of every new file. Its command now waits until the agent has logged that it sees the file, and the script asserts what it did before, for the hook too.
