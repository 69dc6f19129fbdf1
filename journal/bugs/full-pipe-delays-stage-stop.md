# A full log pipe kept `stage` from stopping its hosts

**Found by** a model tester, on `mete stage`.

**How it showed.** They bought chunks for 21 s after a signal.

**Cause.** The goroutine that stops them also writes the log.

**Fix.** The signal or timeout stops them directly, unless a command has begun. `stage` itself then still took
21 s to exit. A shorter limit for the whole run would have cut off the list of failed hosts on a busy machine. So a write
to a pipe is now given up a second after the stop, and the run ends in good order. A reader that stalls then loses the
last lines.

**Elsewhere.** `mete vault` never exited on a full pipe. Every command that has no limit of its own is now abandoned four
seconds after a signal, by `boundStops`.

**Tests.** `TestHostsAreStoppedThoughTheLogIsStuck` and `TestStageAndVaultLeaveAStalledLogSoon`.
