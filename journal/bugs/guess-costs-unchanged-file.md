# A wrong guess cost the unchanged files of its pack

**Showed.** In the outside check of the promises, at seed 528736006, an agent had saved a pack of two small files in an unfinished quorum job. A sealed version changed one of them.
The agent reused nothing, where the other file's 130 bytes were owed. The same seed did not show it again, as it needs a job to start before its seal is there.

**Cause.** A sealed job took any file of the same name and size from an unfinished job, as a guess. The changed file was a marker of one byte, so the guess filled the pack.
The seal refused that pack as a whole, and only a settled pack had its sound files spared. With a marker of another size, a45b5564 reuses the 130 bytes.

**Fix.** [The log of facts](../facts.md) has a fact for each file, whatever becomes of its pack.

**Test.** `TestASealedVersionReusesTheUnchangedFileOfAnUnfinishedPack` fails on a45b5564.
