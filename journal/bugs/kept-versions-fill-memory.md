# An agent's memory grew with each version that it kept

**Showed.** The peak was 184 MiB after 3 releases, and up to 279 MiB after 19. It is now 185 MiB after 24.

**Found by.** A model tester.

**Cause.** An import indexed every kept version's facts about a changed file, and kept a lead for each before it removed the repeats.

**Fix.** It keeps one fact of a version that cannot bear on the job, and removes repeated leads as it goes. It still reads each kept log, so a rollback finds every piece.

**Test.** `TestAnImportKeepsOneFactOfEachVersionThatIsOfNoUse`.
