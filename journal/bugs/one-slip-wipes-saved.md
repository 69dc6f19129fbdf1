# One wrong command, stopped at once, wiped an unfinished sync

**Showed.** A flag left out, another file's URL or a wrong hash, then Ctrl-C and the right command: 300 of 300 saved chunks
were read again.

**Found by.** An outside test of 0790001.

**Cause.** A new job kept only what it could use, under its own declaration, and deleted the rest before it had begun.

**Fix.** A job that gives way is renamed, and stays a donor under its own record until a later one publishes. See [the
handover](../handover.md).

**Cost.** Up to two dead copies stay on a disk that has room. A wrong command that runs to its end, or needs the room, still
ends the earlier jobs.

**Test.** `TestAWrongCommandThatIsStoppedCostsNothingSaved`; on 0790001 it read 288 again, under both commands.
`TestNoJobIsLostToTheNext` cuts the power at each step of the renaming.
