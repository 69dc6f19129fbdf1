# --prepare ran again on the files of its failed run

**Found by** a model tester.

**How it showed.** After a full disk, `make` took a cut index for finished, and `current` moved to it. A command with `mkdir` rejected a sound release.

**Cause.** The next run began in the same folder, with all that the failed run had written. That was so after a restart and a rejection too.

**Fix.** Before each run the agent notes what the version holds beside its release. Before the next run it sets aside whatever is new or changed.
Right after a full disk it deletes what was made during the run, since files that were set aside would take the room that it frees. See [room.md](../room.md).

**Test.** `TestPrepareRunsAgainWithoutWhatAFailedRunHasWritten`, and `debris.sh` in `agent-room-commands.txtar`.
