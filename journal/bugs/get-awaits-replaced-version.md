# `get` waited for ever on a version that the vault no longer had

**Showed.** Three peers of six read their shares, the data was replaced, and the other three started. All six waited.

**Found by.** An outside test of 0790001.

**Cause.** A change was found only by a read, and a peer whose gate is shut reads nothing.

**Fix.** A peer that waits, and has met another job or has waited five minutes, checks the pages of its listing, at gaps that double up to ten minutes. If one differs, and
a new listing bears that out, it stops with "the dataset changed in the vault", as one that reads does. A peer that is done does not ask.

**Cost.** A request for each page in each round, only while it waits. The gaps never shrink, so liars can prompt few rounds. The late peers wait until the early ones are run again.

**Tried.** Asking whenever a peer waits raised the requests of a night with three late peers from 783 to 919.

**Test.** `TestAGetThatWaitsForAReplacedVersionStops`, which fails on 0790001.
