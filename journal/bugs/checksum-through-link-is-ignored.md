# A checksum that named a selected file through a link was ignored

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** `get --include --checksums` exited with 0 for a file that failed its given hash.

**Cause.** The link lay in a folder that the selection spared from the listing, so the line could not be followed, and
was dropped.

**Fix.** If some selected file has no line of its own, the folders that the lines name are listed too ([rule
3](../whole-releases.md)).

**Test.** `TestAChecksumCountsThroughALinkThatIsNotSelected` in internal/fleettest.
