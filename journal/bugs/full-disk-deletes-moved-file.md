# A full disk deleted a file that a command had moved into the version

**Showed.** A hook, or `--prepare`, moved 40 MB of results in from another disk, and then filled the disk. The results were on no disk afterwards.

**Found by.** A model tester.

**Cause.** The agent deleted each new file that it had seen the command write. Across disks, `mv` writes a new file.

**Fix.** The watch is gone. A file goes only once a later run of `--prepare` has made it again, and a hook's files stay. See [who made a file](../who-made-a-file.md).

**Test.** `moved.sh` and `untar.sh` in `agent-room-commands.txtar`.
