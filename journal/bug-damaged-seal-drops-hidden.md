# A seal that could not be read gave a copy without its hidden files and links

**Showed.** On a peer's first night the tree's seal was cut short, or had a flipped bit. Or it was denied, after a night whose seal had added nothing.
`get` warned, and said done without the hidden files, and with a file in a link's place.

**Found by.** A tester of the fix for [denied-seal-drops-hidden](bug-denied-seal-drops-hidden.md).

**Cause.** That fix judged by what the last seal had added, which says nothing of this one.

**Fix.** A tree whose seal is plainly there, and gives no trailer, is refused as one with a stale seal that has links is (`missUnread`): `get` fails, and
an agent waits for the seal to change. Naming a `--rule` goes on without. A page that the server gives for any missing name is no seal.

**Cost.** A damaged seal, or one of an unknown format, now stops a tree even if it would have added nothing. One more `HEAD` in that case.

**Test.** `TestATreeWhoseSealCannotBeReadIsNotTakenWithout`. Without the fix `get` exits with 0 in each case.
