# A stale record of use made an agent prune a recent release

**Showed.** After two releases under dea0d410 and a second upgrade, the agent kept releases 1, 3 and 4.

**Found by.** A model tester, on upgrades. It came with the fix of [unshown-version-evicts-used-one](unshown-version-evicts-used-one.md).

**Cause.** The versions that the record lacked were ranked as never shown.

**Fix.** If the record lacks the version in use, the later versions up to that one count as shown. A lost record is now a case of this rule.

**Cost.** None.

**Test.** `TestVersionsThatAnOldRecordLacksCountAsShown`.
