# With no roster, a follower borrows only from the node of `--join`

**Showed.** The node of `--join` was given an empty disk, or stopped. A follower then got no byte in 100 s of a release that five agents had.

**Found by.** A model tester, at e4c7020e.

**Cause.** A node learns addresses from the nodes of its own job. A follower with a part or an old release has a job of its own, so it knows only the addresses in `--join`.

**Fix.** Such a follower asks a node of `--join` whom it has met, about 5 s after its start and then every ten minutes. It keeps the answers in the directory that both the swarm and the loans draw on. They are entered as too old to be passed on, so the address of a node that has gone cannot circulate.

**Test.** `TestABorrowerLooksBeyondTheNodeThatItJoinedBy` in internal/fleettest/nightly.
