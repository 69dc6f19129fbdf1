# An agent went on serving a key that had left the roster

**Showed.** While the vault was down, the marker missing or an upload under way, a removed key could still fetch the whole dataset.

**Found by.** An outside test of 0790001.

**Cause.** A job keeps the roster that it began with, and the next job waits for the vault.

**Fix.** The agent reads the roster alone, on a clock of its own (`agent/members.go`). Each connection is tied to its key's seat, and ends
with it, on the idle port too. The job goes on for everybody else.

**Cost.** One more read of the roster in each `--every`. `mete get` still reads its roster once.

**Test.** `TestAKeyThatLeavesTheRosterIsShutOutWhileNoJobCanStart` fails on 0790001 in all three cases.

**Tried.** Ending the night when a key leaves. That left late peers unserved for as long as the vault was down, never resumed if the roster
was put back, and did not work while the checksums could not be read.
