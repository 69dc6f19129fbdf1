# A peer's own reads kept its visits too short for long links

**Showed.** Simulator seed 41100258 has a wrong checksum, 13 liars of 35, and round trips of over three seconds. It passed its limit of 15 minutes. The peer that was traced had no answer to a visit in its first 14.

**Found by.** A sweep of the simulator.

**Cause.** A visit there needs a limit of 16 s. Once a minute a pass of the fast path read a few pieces from the vault. That ended the stall, and put the limit back to 4 s, so it never got past 8.

**Fix.** A read from the vault still ends a stall, but only a gain from peers puts the limit back. The night now ends after 12.5 minutes.

**Cost.** A limit that grew in a partition can stay long until a peer delivers, or fruitful circles halve it, and silent liars are waited for that long. Of 3,000 drawn nights 13 took another course; the worst lost 4 s.

**Left.** Such nights are [still slow](long-links-delay-blame.md). Visits that run out of time are made one at a time, and it takes 32 of them to double the limit within a circle.

**Test.** `TestOwnReadsDoNotKeepVisitsTooShortForLongLinks` is that night written out, with its limit as it was.

**It came back with `mete/10`.** The new protocol gives the night another job ID and greeting, and so another course, and one peer passed the same limit. The mend is to the cause that was left above.
Once more visits in a row have run out of time than there may be faulty peers, an honest host needs more time, so the limit now doubles then: after 14 visits in this fleet, and never fewer than 8 or more than 32.
The test is unchanged. Doubling after half as many visits passed too, but liars alone could have set that off.
