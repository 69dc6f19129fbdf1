# A hook ran again without the --local file that it had updated

**Showed.** A hook added each release to a catalogue, and once filled the disk. Later versions had only the entries from then on.

**Found by.** A model tester.

**Cause.** The agent set aside all that had changed during the run, and nothing carried the older file in again.

**Fix.** The agent again takes nothing out of a version in use. So [the hook meets its own files](rerun-hook-meets-cut-files.md).

**Test.** `moved.sh --hook` in `agent-room-commands.txtar`.
