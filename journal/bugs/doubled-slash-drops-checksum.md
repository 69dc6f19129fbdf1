# A checksum for `dir//b` was ignored under a selection

**Found by** a model tester, who read the code for sources. A test then showed it.

**How it showed.** `--checksums` named a file as `dir//b` or `dir/./b`, as a shell does when a folder's name ends in a slash.
Under `--include '/dir/*'`, `get` said done although that checksum was wrong.

**Cause.** Only a leading `./` was dropped from a name. The glob did not match the odd spelling, so the line counted as one for an unselected file.

**Fix.** The parser drops every `./` and doubled slash, so all later code sees one spelling.

**Test.** `TestAChecksumCountsHoweverItsPathIsSpelt` in internal/fleettest.
