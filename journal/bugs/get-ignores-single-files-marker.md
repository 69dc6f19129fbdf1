# `get` ignored a single file's marker

**Found by** a model tester, on web servers and folders.

**How it showed.** `get FILE --marker READY` published half of an upload. An agent with the same flags waited for ever.

**Cause.** `checkMarker` returned at once for a single file, and the agent joined the marker's name to the file's URL.

**Fix.** Both refuse the flag before any request, and name the way on: the folder's URL with `--include`.

**Test.** `TestASingleFileTakesNoMarker` in internal/fleettest.
