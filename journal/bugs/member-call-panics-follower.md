# A member's call made a follower panic

**Showed.** A follower that had a dead member's address exited with "index out of range [-1]" as soon as a member dialled it. So did any follower that was sent one TLS hello with a member's public key in it.

**Found by.** A model tester, on fleets under random faults.

**Cause.** `VerifyToken` looked up the callee's own key by its index in the roster, which a follower lacks. That came before the signature was checked.

**Fix.** No token is valid at a node that is no member. The caller then finds the wrong key there, and counts the member as absent.

Reading the same path showed that a stranger could also move a `get` to the operator's new roster, by presenting a new member's public key: TLS shows a certificate before the key is proved. A new member's call now counts only by its signed token.

**Cost.** None.

**Test.** `TestEveryCallerAtEveryCallee` and `TestOnlyANewMembersOwnKeyShowsThatItHasCalled`, which fail without the fix.
