# A file that was added to an archived job was deleted

**Found by** a model, from reading the code. It then showed on the real program.

**How it showed.** A program had the unfinished copy's folder open. A run of another release archived that folder, and the program then
wrote a file there. When the new release was published, the file was deleted with no word.

**Cause.** A stage was searched for other programs' files only before it was archived.

**Fix.** Each archived stage is searched again just before the publish that removes it, by the names in its own record. Such files are set aside.
If that record is lost, nothing tells them from mete's own, and the stage goes whole.

**Cost.** One more look at each name of an unfinished, archived job.

**Test.** `TestAFileThatIsAddedToAnEarlierJobIsSetAside`, which failed before. `TestAFileThatIsAddedToAnEarlierJobOutlastsThatJobsRecord` is expected to fail.
