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
| Set it all aside, and delete both copies of what a second failed run makes again | Built (ba6ca89a), and undone. It [deleted a file that both runs had moved in](bugs/twice-moved-file-is-deleted.md) |
| The same, but spare a file whose time of birth or of modification is older than its run | Rejected. `cp` and then `rm` keeps neither time, so that file is still lost. And `tar` sets old times on files that it can make again |
| Set it all aside, and delete only a file whose bytes another file still has | Chosen |

Who wrote a file was the wrong question, and so was whether the command makes it again. A command that takes its files from a queue repeats itself for as long as the queue lasts,
and nothing on the disk tells it from one that computes them. The only sound evidence is a second file with the same bytes.

**The costs.** The longest cut output keeps its room until a run has passed. So a disk needs room for up to twice the output, or else `--delete-foreign`, which is the operator's word that such files may go.
Otherwise it stays full, and the error names the folders. That cost had the rule rejected at first, but a full disk can be mended and a lost file cannot.
Output that differs in each run stays aside until somebody deletes it, and each such run can cost an old version.
Hooks are [left alone](bugs/rerun-hook-meets-cut-files.md).

**Tests that changed.** The disks of `debris.sh`, `untar.sh` and `bystander.sh` have room for the output only once, and the scripts required the agent to finish unaided, which takes the unsound deletion.
Their sizes and their checks of the result are the same. Each now requires the error that names the folders, deletes the cut files as an operator would, and restarts the agent.
The first two also run with `--delete-foreign`, and must then finish unaided. In `TestALeftoverGoesOnlyIfAnotherFileHasItsBytes`, the two rows in which both files went now require one to stay.
