# With a rule pinned, a stale seal still took links out of the copy, and `mete plan` did not foresee the refusal

**Showed.** On nginx, `get --rule crash` made a copy with its seal's link. The tree gained a file and was not sealed again. The same command then exited with 0, and had put
a file in the link's place. Without `--rule` that is refused, but `mete plan` said nothing of it.

**Found by.** Reading the code, and then on real processes.

**Cause.** Naming a rule was the way past [that refusal](stale-seal-strips-links.md), so whoever had pinned one for another reason never met it. `mete plan` made only the check of the ETags.

**Fix.** The way past it is a flag of its own, `--skip-unfit-seal`. `mete plan` and a job share one check, `CheckUnsealed`. As for its other refusals, the plan has a line `Refused`, and
exits with 0. No mix of two versions came of this: the refusal of ETags that prove nothing has always held under any rule.

**Cost.** One more flag. A fleet with a pinned rule now waits for its seal, as the others do.

**Test.** `TestAPinnedRuleIsNoLeaveToGoWithoutTheSeal` and `TestPlanSaysThatAnUnfitSealIsRefused`. Both fail without the fix.
