# Local files are carried by a record, and not by their times

**The problem.** Nine bugs lost local files or left stale ones, since all that a version knew was when its files had been carried.

**The rule.** A local file is deleted only if a later version has received it. Package `carry` keeps two notes.
The new version lists each copy, with its BLAKE3 and its stamp at both ends. At the switch, the old version gets the list of what it has passed on.

**The options.**

- Stamps alone. A `chmod -R` or a backup by `cp -al` moves every change time, so each index would be set aside, or taken for the work of `--prepare`.
- Hashes alone. The switch would read every local file twice, and pruning once more. Indexes can be as large as the data.
- Both, which we chose. A stamp that fits saves the read. A file is hashed once when it is carried, unless its version's own record has the hash.

**Wrong guesses.** We first meant to delete any copy that nobody had touched. But after two releases and a rollback past both, such a copy is the last one.
So that holds only in a version that has never been in use. We also first wrote the old version's list before the switch, which would have let a switch that failed vouch for files.

**The cost.** Each copy is synced before its rename, and the record is written twice. What `--prepare` builds in a rejected version, or in one that is rolled back, is now set aside and no longer deleted.

**Edits behind hard links.** Hashing every touched file before its name goes would read the whole dataset at each pruning, since mete's own links move the change times of old versions.
So a file is passed over if the stage, or one of the three latest copies beside the output, is seen to have the same inode. That copy answers for the file in its turn.

**Tests that changed.** Two fleet tests expected files that were never carried to be deleted, and now expect them to be set aside.
`TestAFinishedCopyFollowsTheSourcesTimesButKeepsTheUsers` now expects a file that a snapshot links to be hashed too.

**When another version comes into use during the wait.** `--prepare` turns one version's local files into the next one's, by the list of changes. The files of a third version fit neither.
We could have carried only what changed in the third after it came into use. But an index that a hook or a user builds there is such a change, and describes the wrong data too.
We could also have made a new folder each time, which copies the dataset on a disk without clones. So the run is undone in place and made again, and only a version that a job holds gets a new folder.
The record of the copies already names their version. One new note says what the run changed, so that a file which somebody wrote afterwards is set aside and not replaced.
The cost is a second run of the command before that switch. Without `--local` nothing is mixed, so the command does not run again.

**A copy that somebody has written.** A new run used to replace every carried file, on the guess that the command had written it. A user's edit during or before the run looks the same, and was lost.
Now a file is replaced only if it has the bytes that were carried, or those of its new source. Any other is set aside, and goes once a run has made it again.
The cost is room: an index that differs in each run stays set aside after a rejection or a hotfix. We did not delete what had changed during a passed run, since that may be a user's only copy.

**When the originals are lost.** A version that is fetched again has its old name and none of its local files, which looked like the user's deletion.
A generation in the record would have changed its format, and could not tell a lost version from a pruned one. Instead the copies leave the waiting version's record before anything is made anew, and so become its own files.
