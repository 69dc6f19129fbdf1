# An agent kept every past night in memory

**Showed.** With 20,000 small files it grew by 17 MB a night, and passed 256 MiB on the twelfth.

**Found by.** An outside test of 0790001.

**Cause.** A node that was done set a timer for its `--linger`, which for an agent is 292 years. The timer was never stopped, and held the
node.

**Fix.** A node's timers stop when it does (`Node.after`).

**Cost.** None.

**Test.** `TestAnAgentKeepsNoPastNightInMemory` wants each past node collected. On 0790001 none of three is.
