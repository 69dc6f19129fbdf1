# `get` exited with 0 while it knew that its copy was damaged

**Showed.** The scrub found damage after `done`, with nobody left to repair it from. On SIGTERM the peer exited with 0, and `--linger` did
not end it.

**Found by.** An outside test of 0790001.

**Cause.** Any error was excused once `done` had been said. That was meant for a second job, joined for a late seal.

**Fix.** A job that has said `done` itself answers for the copy. `--linger` ends a repair that has come to a halt.

**Cost.** None.

**Test.** `TestGetFailsIfItIsStoppedWhileItsCopyIsDamaged` fails on 0790001, with status 0.
