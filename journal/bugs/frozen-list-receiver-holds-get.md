# A follower that froze while it was sent the list of files kept a finished get from exiting

**Showed.** A follower was paused, or lost power, in mid-transfer. Three minutes later its sender still stayed, with `done` as its last line. Also, one or two of 24 to 30 `get`s exited 7 to 8 s after the last `done`, where it had been under 2 s.

**Found by.** A model tester.

**Cause.** Since [the last fix](nat-gets-stranded-by-list.md), a call counted until the caller hung up, and nothing bounded it. Every caller then counted for 10 s more, unless it linked to that very node.

**Fix.** A caller sends a byte every 5 s, and is dropped after 20 s without one. The stay after a call is 2 s plus the time since the caller's first, up to 10 s, and a waiting node's reminders begin after 1.5 s to keep within that.
After 5 s a `get` says why it stays. Closing the call after the last write, as before, would again take a list in the buffers for delivered, and TCP's keepalive does not notice a frozen process.

**Cost.** The bytes are new in `mete-section`. A node that has no sender makes one more call in its first 5 s.

**Test.** `TestANodeIsSoughtOnlyWhileACallerMayBeOnItsWay` has a row for each half, and both failed before. With 20 members and 10 followers as processes, the last exit came 8.4 to 8.7 s after the last `done`, and now comes after 2.2 to 2.3 s.
