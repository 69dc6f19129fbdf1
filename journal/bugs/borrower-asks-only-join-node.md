# With no roster, a follower borrows only from the node of `--join`

**Showed.** The node of `--join` was given an empty disk, or stopped. A follower then got no byte in 100 s of a release that five agents had.

**Found by.** A model tester, at e4c7020e.

**Cause.** A node learns addresses from the nodes of its own job. A follower with a part or an old release has a job of its own, so it knows only the addresses in `--join`.

**Open.** A borrower should come to know the fleet as any other node does, and keep what it knows.

**Test.** `TestABorrowerLooksBeyondTheNodeThatItJoinedBy` in internal/fleettest/nightly is expected to fail.
