# A full log pipe kept `stage` from stopping its hosts

**Found by** a model tester, on `mete stage`.

**How it showed.** They bought chunks for 21 s after a signal.

**Cause.** The goroutine that stops them also writes the log.

**Fix.** The signal or timeout stops them directly, unless a command has begun. `stage` itself still takes up
to 21 s to exit in this case.

**Test.** `TestHostsAreStoppedThoughTheLogIsStuck`.
