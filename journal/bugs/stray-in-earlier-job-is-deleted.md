# A file that was added to an archived job was deleted

**Found by** a model, from reading the code. It then showed on the real program.

**How it showed.** A program had the unfinished copy's folder open. A run of another release archived that folder, and the program then
wrote a file there. When the new release was published, the file was deleted with no word.

**Cause.** A stage was searched for other programs' files only before it was archived.

**Fix.** Each archived stage is searched again just before the publish that removes it, by the names in its own record. Such files are set aside.
At first, a stage whose record was lost went whole (stray-goes-with-lost-record). It now goes by the names in the log of facts, and if that is lost too, all of it is set aside.
The same holds for the job in place, which is now archived where its stage was deleted, for an agent's pruning, and for making room on a full disk. The saved bytes of such a stage are reused as well.

**Cost.** One more look at each name of an unfinished, archived job.

**Test.** `TestAFileThatIsAddedToAnEarlierJobIsSetAside`, which failed before. So did `TestAFileThatIsAddedToAnEarlierJobOutlastsThatJobsRecord` and `TestAFileThatIsAddedToAnUnfinishedCopyOutlastsItsRecords`.
