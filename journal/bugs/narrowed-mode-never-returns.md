# A mode that one release had narrowed is never widened again

**Showed.** A program was published as 755, as 700 by a slip, and as 755 again. Every later copy kept 700, and was called intact.

**Found by.** A tester of the agent.

**Cause.** Each copy takes the last one's access, and nothing told what the source had narrowed from what the operator had.

**Tried.** 8d09272 noted the bits that the source's mode took from each entry, and gave them back if the entry's access was unchanged. It worked, and was undone: a new copy was then more open than the last,
and an operator's `chmod 700` of a file that was 700 at the time was lost.

**Left.** It was left open. Two promises meet here: a tree keeps its programs' modes, and a new copy is no more open than the last. On the third night any mode breaks one of them. mete keeps the second,
since a `chmod` mends a mode that is too narrow, and nothing calls back what others have read.

**Test.** Two cases of `TestWhatTheSourceTookFromAModeComesBackButNotWhatTheOperatorDid` were expected to fail. All check that the copy is never too open.

**Mended.** The idea of 8d09272 is back, for folders too. The withheld bits are in the receipt, not in a file of their own, so they change with the output in one step.
It loses only a `chmod` that changed nothing; for privacy, close the top folder.
The two cases are now ordinary, and `TestFoldersTakeTheSourcesModes` covers folders.

**Second fix.** What was *first* published narrow still stayed so, though a new file with a wrong mode is the commonest slip, and a peer that joined later got the wider mode. For folders that was worse than 991d55c,
which made them 755. Bits withheld from a new entry are now recorded too, within the umask and the folder's default list. The case "never more open" expected 600 and then 644 to give 600 with no `chmod` by anyone.
That is now "a slip at first", and "never more open" has the operator's `chmod` on the first night. `TestAFolderThatArrivedClosedOpensWithTheSources` failed first.
