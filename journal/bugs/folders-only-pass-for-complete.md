# A listing with only folders turned off the guard against dropped files

**Found by** a model tester, who read the code for sources. A test then showed it.

**How it showed.** Every file of a tree on nginx had a name that starts with a dot. A list of checksums that was cut short then removed files from the copy, and `get` said done.

**Cause.** A web listing counted as complete if none of its files lacked a mode. That also held for a listing with no files.

**Fix.** It is complete only if the server has given some mode.

**Test.** `TestACutListDropsNoHiddenFileWhereOnlyFoldersAreListed` in internal/fleettest.
