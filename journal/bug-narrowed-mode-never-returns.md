# A mode that one release had narrowed was never widened again

**Showed.** A program was published as 755, as 700 by a slip, and as 755 again. Every later copy kept 700, and was called intact.

**Found by.** A tester of the agent.

**Cause.** Each copy takes the last one's access, and nothing told what the source had narrowed from what the operator had.

**Fix.** A note beside the copy has the bits that the source's mode took from each entry, and the access that this left. If the entry still has exactly that, the next copy gets back those that the source allows.
To take the source's mode whenever it changes would undo the operator's `chmod`.

**Cost.** A new copy can be more open than the last, though only by what that entry had before; no fix could avoid this. A `chmod` that changes nothing, while the mode is narrowed, is not seen, and so is not kept.
An unchanged file that was shared by a hard link is copied when it is widened.

**Left.** On the safe side, a mode stays narrow if the file was so from its first release, if the note is lost or was never written, or if `get` is cut off between dropping the note and the switch.

**Test.** `TestWhatTheSourceTookFromAModeComesBackButNotWhatTheOperatorDid`, which fails without the fix.
