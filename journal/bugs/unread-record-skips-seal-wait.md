# An agent did not wait for the next seal after a full or unmounted disk

**Showed.** A sealed tree's next release was up, and its seal was still being made. An agent whose disk had been full, or away, switched to a copy with no hidden files, and with files for links.

**Found by.** A tester of operations.

**Cause.** Whether the last version had a seal was read from the newest record. If that could not be read, it had none.

**Fix.** The newest record that can be read decides, or else the job in hand. An agent that starts while its disk is away lists nothing until that is back.

**Cost.** Such an agent is `postponed`, where it was `failed`.

**Test.** `TestAnAgentWaitsForTheNextSealThoughTheLastRecordCannotBeRead`, which fails without the fix.
