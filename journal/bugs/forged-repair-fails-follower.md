# A follower whose repair fails its file's checksum does not try again

**Shows.** Under `--faults crash`, a follower loses a piece of a file that had matched its checksum. A peer sends it other bytes with the same XXH3.
The follower publishes nothing, but it keeps those bytes, refuses the true ones, and fails with an error that blames the checksum. A member in its place finishes.
It takes a peer that forges, which `--faults crash` does not allow for, or two versions of a file that were made to collide.

**Found by** a model, which read [the design of repairs](../own-hashes.md).

**Cause.** A member reads a failed repair from the vault (verify/repair.go). A follower may not, so it notes no repairs, and the file has its ordinary second try.
That try asks only for roots. The forgery has the true root, so the follower never fetches the piece again.

**Why it is open.** A follower could drop the piece and ask another peer, so this is no limit. But nothing records which peer sent a piece, and the forger could answer each time.
A mend needs that record and a bound on the tries. None was built.

**Test.** `TestARepairThatFailsTheChecksumIsMadeAgain` is expected to fail for the follower. It stands in for the collision by feeding the checksum other bytes. The case was not run on real processes.
