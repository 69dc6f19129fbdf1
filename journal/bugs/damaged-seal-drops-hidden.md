# A seal that could not be read gave a copy without its hidden files and links

**Showed.** On a peer's first night the tree's seal was cut short, or had a flipped bit. Or it was denied, after a night whose seal had added nothing.
`get` warned, and said done without the hidden files, and with a file in a link's place.

**Found by.** A tester of the fix for [denied-seal-drops-hidden](denied-seal-drops-hidden.md).

**Cause.** That fix judged by what the last seal had added, which says nothing of this one.

**Fix.** If a tree's seal is plainly there and gives no trailer, and the vault's listing has gaps that a seal could fill, the look is made three times.
Then the tree is refused, as one with a stale seal that has links is (`missUnread`). [`--skip-unfit-seal`](pinned-rule-strips-links.md) goes on without. A page that the server gives for any missing name is no seal.

**Cost.** A damaged seal, or one of an unknown format, now stops a tree even if it would have added nothing. That takes two more listings.

**Test.** `TestATreeWhoseSealCannotBeReadIsNotTakenWithout`. Without the fix `get` exits with 0 in each case.
`TestOneRefusedReadOfTheSealStopsNoFreshPeer` and `TestAPageForMissingNamesIsNoDamagedSeal` guard against refusing too much.

**Tried.** Refusing at once, and whatever the listing. One refused request then ended a `get`, against [refused-seal-strands-peer](refused-seal-strands-peer.md).
