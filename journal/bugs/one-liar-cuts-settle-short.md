# One lying member made honest agents skip `--settle`

**Showed.** With two members, or under the direct rule, an agent with `--settle 10m` switched to half an upload within a second.

**Found by.** A model tester, at e4c7020e.

**Cause.** The agent asked for more witnesses than `Job.Liars`, which is 0 where the rule takes no member's word for a piece.

**Fix.** The agent goes by `Job.MayLie`, which is at least 1 whenever liars are declared. `Job.Liars` is unchanged, since it is a term of the job's ID, and stored jobs must keep theirs.

**Test.** `TestOneLiarCannotCutSettleShort` fails without the fix.
