# A restart was refused while the stopped run gave notice

**Showed.** A `get` with `--linger` was done, and some member was silent. It got a SIGTERM, and the same command was started at once. That failed with `in use by another mete process`.

**Found by.** A tester of [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md).

**Cause.** Since that fix a stopped run keeps its lock for up to 3 s.

**Fix.** At the signal, a run that is done leaves the empty file `stopping` in its state folder. A `get` that finds the lock held and that file waits, for two minutes at most. Whichever gets the lock removes the file.

**Cost.** None in the usual case. If the file is left, and an agent or an older build then holds the lock, a `get` is refused two minutes later than it was.

**Left.** A `get` that starts before the first has seen its signal is refused, as it always was.
That is as promised for two processes on one output.

**Test.** `TestTheNextRunWaitsForOneThatIsGivingNotice`.
