# One visitor could keep a peer reading its disk flat out

**Showed.** For 16 kB a second of `Bad` messages, a finished peer read and hashed 208 pieces a second. The documents say twenty.

**Found by.** An outside test of 0790001.

**Cause.** A visitor's complaints had no pace, and the flag for one at a time was on the visit, so a new call cleared it.

**Fix.** Complaints wait in one queue, with a place for each member, and only for pieces that are held. One is read at a time, with a rest after each that proves false.
A pace for each member would not do: 300 liars would still have 6,000 reads a second.

**Cost.** A true complaint waits behind the liars', for up to half a minute among 300.

**Test.** `TestVisitorsTogetherCauseFewReadsOfTheDisk`. On 0790001 it saw 1,400 reads in two seconds.
