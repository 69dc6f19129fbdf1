# Unfinished releases filled memory

**Showed.** With 160,000 files the peak passed 256 MiB after 11 unfinished releases. It is now 183 MiB after 14.

**Found by.** A model tester, on agents.

**Cause.** All archived jobs were open at once.

**Fix.** The newest two stay open, and the others are opened one at a time. None is dropped.

**Cost.** The older records are read several times at each start.

**Test.** `TestOnlyTheNewestUnfinishedJobsStayOpen`.
