# A pinned agent never closed a file that the vault had closed

**Showed.** Under `--seal`, with `current` pinned to the first of three versions, a stranger still read a file four minutes after `chmod 600` at the vault.

**Found by.** A model tester.

**Cause.** The agent forgets an old version's question, to free its list of files, and a pin made no new one.

**Fix.** The version in use takes over the latest question, and narrows the modes that it has on record. Keeping every version's question was rejected for its memory. The other kept versions still keep their modes.

**Test.** `TestAnIdleAgentClosesAFileThatIsClosedAfterSealing`.
