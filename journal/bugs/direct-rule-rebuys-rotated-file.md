# Under the direct rule and a seal, a file that took an older file's name was bought again

**Showed.** A release renamed `latest` to `previous`. The peer bought all 600 chunks again, though it had read them itself. dea0d410 has it too.

**Found by.** A model tester, on the core.

**Cause.** Under a seal, only files with new names were looked for under other names. The seal rule finds the rest by their pieces' hashes, which the direct rule does not.

**Fix.** Under that rule every changed file is looked for, by its version and size first. The seal's table judges each piece. This replaces the case for seals that were made without the vault.

**Cost.** The older copy of a changed file of the same size is hashed once. A renamed file whose ETag has changed too is still missed, if its base name has.

**Test.** `TestTheDirectRuleFindsASealedFileUnderAnOlderFilesName`.
