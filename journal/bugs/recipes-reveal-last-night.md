# A new member could read the previous version through deltas

**Showed.** A peer decodes any delta against the file that the new version replaces, and says whether the result had the right root. So a
member that joined today could learn bytes that the publisher withdrew yesterday. The same went for a file of the user's own that lay at the output.

**Found by.** Reading the design. The security page admitted it. Nobody built the probe; the test shows only that the file was opened for it.

**Cause.** The base was any regular file of the same name.

**Fix.** A file is a base only if the record of the finished copy lists it with that size, and every member of the new job was on the roster of a job
that synced that copy (`depot.ShareableFiles`). Records of 991d55c have the first 8 bytes of each key, so their copies stay bases. Older records have none, and
cost one sync without deltas. A job that serves the copy in place notes its members too, so a node that joined before the version changed costs nothing.

**Not chosen.** A rule for each link would keep deltas between the old members. But deltas are forwarded unchanged, and a delta shows where the
versions differ, so every forwarder would have to enforce it as well. The roster's ID cannot stand in for the keys, as it covers only names.

**Cost.** If a member joins or is rekeyed together with a new version, that version's changed files move compressed but whole. Vault reads are the same.

**Left.** An edit of the user's that keeps a file's size is still taken for the old version. Eight bytes of a key can be matched with about 2⁶⁴ tries,
which helps only if the member whose key it matches leaves at the same time.

**Test.** `TestABaseIsUsedOnlyIfEveryMemberWasEntitledToIt`. Five of its eight cases failed before.
