# With `--files-from-checksums`, an agent's version stayed open when the source closed it

**Found by** a model tester, on agents.

**Cause.** Those modes are no part of the job. So the new version passed for a twin of the one in use, and was never shown.

**Fix.** A twin's files must fit those modes. Its folders are given them in place, as are those of a finished copy at a rerun.

**Cost.** If only a folder's mode changes, a running agent follows at its next job or start. A file that the source
opens follows with the next release.

**Test.** `TestAnAgentFollowsModesThatAreNoPartOfItsJob`.
