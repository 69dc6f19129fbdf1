# A rollback wrote overrides that nobody had asked for

No release had this bug, but for a crash between a publish and its switch.

**Showed.** The operator closed a copy by a rule, took a release, removed the rule and rolled back. The overrides gained `file-mode=444` for every shared file, so a later rule for the whole tree left those files readable by all.

**Found by.** A model tester, who tried the change that spared each switch a write of the last version's grants.

**Cause.** The older version's grants still had the write bits that sharing had taken. Once something else was due, their loss passed for the operator's `chmod`.

**Fix.** The change is undone, at the cost of one `syncfs` for each switch. A look at a file that is marked as shared also allows for the missing write bits, which covers the crash.

**Test.** `TestARollbackMakesNoRuleOfTheWriteBitsThatSharingTook`.
