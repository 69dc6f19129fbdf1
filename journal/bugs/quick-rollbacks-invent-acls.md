# Two quick rollbacks, with an edit of an ACL rule between them, shut out the rule's user

**Showed.** The overrides gained a line for each shared file, which let neither the old rule's user nor the new one's read it.

**Found by.** A model tester, at 370cc5ae.

**Cause.** The first rollback changes shared inodes in place, and the other versions' records learn of that only at the next look. The second finds an ACL that is neither on record nor due, and takes it for the operator's closing.

**Fix.** None yet. `Admit` could note the new access in every copy that has the inode, which needs a crash-safe write of several records. Or `weigh` could excuse what the outgoing version has on record, but a mistake there would open a file that the operator has closed. Neither was built.

**Test.** `TestAnEditOfAnACLRuleBetweenTwoRollbacksInventsNoOverride`, which is marked.
