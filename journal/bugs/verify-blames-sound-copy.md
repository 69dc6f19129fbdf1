# `mete verify` reported damage in a sound copy if a sync ended while it read

**Showed.** Verify was paused while `get` brought the next version. It then said that pieces differed, or that a file was missing.

**Found by.** An outside test of 0790001.

**Cause.** It takes no lock, and held the old record against the new files. The walk for extra files, and an agent's pruning, had the same
race.

**Fix.** Before it reports any flaw or error, it makes sure that the record and the copy are those that it opened. Otherwise it starts
again, twice at most, and then says so.

**Cost.** None.

**Test.** `TestVerifyBlamesNoCopyForASyncThatOvertookIt` fails in all three cases without that second look.

**Tried.** Taking the lock will not do: an agent holds it all day.
