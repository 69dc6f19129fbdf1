# A `get` left up to five seconds too early, after a partner had hung up on it

**Showed.** In simulated night 73 of `TestFaultsAtTheEndOfANight`, a member left when its partner's port had refused for 28 s, and the rule asks for 30. The partner had finished and gone, so no harm came of it.

**Found by.** The simulator, once other changes had moved that night's timing.

**Cause.** A call that is hung up unanswered counts as a refusal. A later word from the partner cleared the sum of refusals, but the next refusal was still counted from the hang-up.

**Fix.** That word now counts as a sign of life, as a new link does.

**Test.** That night, which a full run plays.
