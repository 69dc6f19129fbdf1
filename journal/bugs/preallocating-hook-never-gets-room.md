# A hook that reserves its output never got room

**Found by** a model tester.

**How it showed.** Once kept versions had filled an XFS disk, a hook with `fallocate` failed for every release, and no version went.

**Cause.** A reservation that is refused takes no room, so the disk never looked full. The agent did not read the hook's output, and read only the last line of `--prepare`'s.

**Fix.** The agent looks for the words of a full disk in all the output of either command. With those words, under a tenth of the disk free counts as full.
A small process stands by to read the pipe if the agent exits, so a server that the hook has started can still print. See [room.md](../room.md).

**Test.** `reserving.sh` in `agent-room-commands.txtar`, and `TestAServerThatTheHookLeavesCanPrintAfterTheAgentHasExited`.
