# An agent that started during an upload exited

**Found by** a model tester, on web servers and folders.

**How it showed.** One agent exited on the 403 for a folder that rsync had not yet opened. Another exited, blaming the
server, when a new file got its first bytes just after its `HEAD`.

**Cause.** Any denial in the first look was taken for wrong credentials. And `rest.ConfirmEmpty` took any byte for a
false `HEAD`.

**Fix.** A denial below a top that could be listed is marked `ErrPartDenied`, and an agent waits it out. `ConfirmEmpty`
repeats the `HEAD`, for every store, and blames the server only if that still gives no bytes.

**Test.** `TestOnlyADeniedTopEndsAFreshAgent` and `TestAFileMayGetItsFirstBytesJustAfterItsHead` in internal/fleettest.
