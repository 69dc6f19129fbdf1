# An upload with cp -a closed the file of that name in the version in use

**Showed.** Under `--seal`, `cp -a` kept a file's next version at 600 while it wrote it. The idle agent closed the file in `current`, and a held version stayed so after the switch.

**Found by.** A model tester.

**Cause.** The agent applied the mode of a file that was not the sealed one.

**Fix.** When an agent asks again, a file whose size is not the seal's keeps the last answer. So a file that is both rewritten and closed is closed only by the next sync.
An upload of the sealed size, a file that `mete vault` may not read, and a folder that is made anew still close the copy, since they look just like a chmod.

**Test.** `TestAnIdleAgentClosesAFileThatIsClosedAfterSealing`.
