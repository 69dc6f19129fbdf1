# Two quick rollbacks, with an edit of an ACL rule between them, shut out the rule's user

**Showed.** The overrides gained a line for each shared file, which let neither the old rule's user nor the new one's read it.

**Found by.** A model tester, at 370cc5ae.

**Cause.** The first rollback changes shared inodes in place. The agent's next look parts them from the other versions, whose records are right again only then.
If the second rollback came first, it found an ACL that was neither on record nor due, and took it for the operator's closing.

**Fix.** If that look has not come yet, a switch first parts the files of the outgoing version.
The first try excused whatever the outgoing version had on record for the same inode. It failed when a third version was in use between the two, and was undone.

**Cost.** A switch within five seconds of another reads the kept versions' tables of grants, and may wait for the copies that the look would have made.

**Test.** `TestAnEditOfAnACLRuleBetweenTwoRollbacksInventsNoOverride`.
