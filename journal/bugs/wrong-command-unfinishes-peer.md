# After a wrong command, a finished peer whose fleet had left never said done, or never exited

**Showed.** Sixteen peers finished and left. On one, `get` was run with a wrong URL and stopped. The right command then waited for good under a seal, and with none said done but did not exit.

**Found by.** A tester of the core.

**Cause.** The finished job was put by, and came back as its own heir. That took the data, but not the seal's table or the farewells, and nobody was left to send them.

**Fix.** A job that was done in the copy at the output, as itself or as a guest, takes both from there, as a rerun would have found them.

**Cost.** None.

**Test.** `TestAFinishedPeerLeavesWhenRunAgainAloneAfterAWrongCommand` fails without the fix.
