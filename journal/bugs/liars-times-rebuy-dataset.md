# One member's false times of writing cost a new download once the list is dropped

**Found by** a model tester. It is open, and is a cost of the fix of [list-ties-old-bytes-to-new-version](list-ties-old-bytes-to-new-version.md).

**How it showed.** A fleet under `--faults byzantine` ran with a true `--checksums` on an S3 gateway. One member listed other times of writing than the rest.
The next run had no list, and the fleet bought the dataset again. Every copy was right.

**Cause.** A peer that hears of other times than its own marks those files as guessed, and passes the mark on. One member's word is enough, even where members may lie.
A liar could already have the same effect by sending the mark itself.

**Why it stands.** One honest member may be the only one that has seen an overwrite. If its word were ignored, a stale list could again tie old bytes to the new time, and that gives a wrong copy.

**Way on.** Keep giving the list.

**Test.** `TestOneMembersTimesCostNothingWhenATrueListIsDropped` in internal/fleettest, whose case with a liar is expected to fail.
