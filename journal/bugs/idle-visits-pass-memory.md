# Thousands of idle visits took a host past 256 MiB

**Found by** a model that reviewed the limits in the manual.

**How it showed.** Each open visit takes about 35 KB, and every member could keep one.

**Cause.** A host had a place for each member, however large the roster.

**Fix.** It has 2,048 places. Beyond that a member takes the place of a guest at random. Sending away the idlest was rejected, since liars can
seem busy and an honest visitor on a thin link cannot. In so large a flood a visit may be cut short, but it keeps what it has gained.

**Test.** `TestAHostKeepsOnlySoManyVisitsOpen` in internal/protocol/poll. It counts places, and does not measure memory.
