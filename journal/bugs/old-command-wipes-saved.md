# An old command wiped what a newer sync had saved

**Showed.** A release of 2,000 chunks cost about 3,400. It now costs 2,000.

**Found by.** A model tester, on plain use.

**Cause.** Each publish removed every earlier job.

**Fix.** A job that brings no new file spares the unfinished jobs that hold something which it lacks.

**Cost.** Their files stay until a new version is published or room is needed, within the bound of two copies.

**Test.** `TestTheLastReleasesCommandSparesWhatTheNextHasSaved`.
