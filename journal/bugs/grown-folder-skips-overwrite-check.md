# A folder that grew in mid-sync lost its check for overwrites

**Found by** a model tester, as a lead from reading the code on web servers.

**How it showed.** Only with a mock of nginx's cache of open files. A redirected tree's folder grew from 900 files or fewer
to over 1,000 while a file was overwritten. The read was accepted, and nothing checked it before `done`.

**Cause.** Reads in a crowded folder are left to one listing at the end. The reads judged the crowd by the folder as it was
then, and the end judged it by the first listing.

**Fix.** A read that is spared notes its folder's size.

**Test.** `TestAnOverwriteIsSeenInAFolderThatGrowsIntoACrowd` in internal/source/web.
