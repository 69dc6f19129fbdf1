# A full log pipe defeated `--timeout` and signals

**Found by** a model tester, on other tools' public bug reports.

**How it showed.** `get --timeout 5s` still ran after 30 s, and after a `SIGTERM`.

**Cause.** The stuck run was abandoned, but the error was then written to the same pipe. With no `--timeout`,
nothing was ever abandoned.

**Fix.** One function, `abandonable`, bounds a run after its timeout (4 s), a `get` or an agent after a signal
(20 s), and the last line (1 s). With neither a signal nor a timeout, a slow reader still gets that line. The
cost: a disk that needs over 20 s to save the last reads after a signal is left as by a kill.

**Test.** `TestAStalledLogHoldsUpNoExit`.
