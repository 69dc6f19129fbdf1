# `--regional-copy` fired the alert for the bill

**Showed.** `MeteBillHigh` fired after every quiet sync.

**Found by.** A model tester.

**Cause.** The largest reads were compared with the median node's credit.

**Fix.** `mete_fleet_most_read_ratio` holds each node to its own credit. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestEachPeerIsHeldToItsOwnCredit`.
