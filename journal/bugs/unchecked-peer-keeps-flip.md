# A peer that could not see a file's sum said done with a flipped bit

**Showed.** One peer's host hid a file's weak sum. Another peer's read was damaged. The fleet found that and mended it, but the first kept the byte.

**Found by.** An outside test of 0790001, beside [unchecked-peer-spoils-retry](unchecked-peer-spoils-retry.md).

**Cause.** Those who see a sum read once and rely on it. The peer that did not see it took their pieces, and had nothing to check them by.

**Fix.** Where nobody lies, a peer that lacks a sum asks for it first thing on every link (`Sums`, `node/hearsay.go`), and the answer goes out ahead of any piece.
If that is news, it notes the sum and begins the job again, with all that it has saved. So a piece that relies on a sum never travels without it.
Where peers may lie, two readers or more stand behind each such piece already.

**Cost.** A new message in `mete/7`: about 45 bytes on each link, if some file has no sum. An answer is sent only if the two peers' sums differ.
A peer that learns a sum says `start` again.

**Test.** `TestAPeerThatSeesNoSumTakesItFromTheOthers`, for `get` and `agent`. If no peer asks, it says done with the wrong byte.
`TestAHeardSumHoldsForItsVersionOfTheFileInAnyJob` has the note.

**Left.** A peer under `--skip-weak-checksums` asks for none, as it was told.
To it the file has no sum, and a flip is then what is open of [unsummed-flip-spreads](unsummed-flip-spreads.md).
