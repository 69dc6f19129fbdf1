# A single file never finished if its folder's URL did not answer

**Showed.** The file was served well. Its folder, which the user never named, dropped the connection, redirected to a host out of reach, or gave 503. Every peer retried for ever.

**Found by.** A tester of the fix for [cached-overwrite-blends](cached-overwrite-blends.md), which caused it.

**Cause.** The question whether the folder is listed was asked until it was answered.

**Fix.** A folder that has never been seen to list is taken for unlisted once it has failed three times, over at least two seconds (`witness.givesUp`).

**Cost.** The first read there waits that long. A folder that was only down for those seconds guards no read of that process.

**Test.** `TestWhatAFoldersListingSaysOfAFileThatIsServedAsBefore`. "The folder never answers" fails without the fix.
