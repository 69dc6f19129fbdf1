# A node that had once met another job missed a late seal

**Found by** a model tester, on the core under faults.

**How it showed.** Three `get`s with no roster met last night's for a second. A seal came over a minute later, and a fourth node restarted under it. The three never moved, and it waited for ever.

**Cause.** Only the first stranger of a job was reported, and a report is what prompts a look at the seal. After it the looks came at doubling gaps.

**Fix.** A stranger is reported again if its rule or its files' versions are new, up to four for each member and four for all followers. Liars can so prompt four requests each, and not one.
A hostile follower can still use up the followers' four, which leaves the doubling gaps.
Reporting each new job was tried first, and failed `TestAStrangerCostsFewLooks`, whose stranger only changes its seed.

**Test.** `TestAnEarlierStrangerHidesNoLateSeal` in internal/fleettest, which failed before.
