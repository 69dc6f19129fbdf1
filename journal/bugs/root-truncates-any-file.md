# A user who could write to an agent's folder could have a root agent empty any file

**Showed.** The user swapped the state folder for one of their own, with a link in it. At the next version a file of root's went from 43
bytes to 0.

**Found by.** An outside test of 0790001.

**Cause.** The count of early reads was kept by plain paths, and the state folder's owner was checked only when the lock was taken. The kept
seal, dossiers, spooled frames, recipes, and the removal of an earlier job also used plain paths. The journal and the parts file were
written through a hard link, and a link in the place of `versions` was followed.

**Fix.** Every change in a state folder opens that folder with no link followed, checks its owner on the descriptor, and goes through that
descriptor. Small files are replaced and never written in place, and a log that has a second name is copied first. Nameless files are made
with no link followed. An agent settles once where `versions` leads, and takes only a link of its own user's or root's. No open waits for a
pipe.

**Cost.** Two more system calls to check the folder for each change in it. A link in the place of `versions` can't be changed while the
agent runs.

**Test.** `TestTheTabWritesThroughNoLink` fails on 0790001, for both kinds of link. `TestASwappedStateFolderIsNotWrittenTo`,
`TestNothingIsWrittenThroughAHardLinkInTheStateFolder` and `TestALinkInThePlaceOfVersionsIsFollowedOnlyIfItIsTheOperators` fail with their
part of the fix taken out. Their cases with a second user need root.

`TestConvictionsDoNotTakeAThreadEach` made each dossier a named pipe, which mete no longer opens, so its planted bug went unseen. It now
blocks in the kernel at the next step of the filing, with the same 300 convictions and the same limit.
