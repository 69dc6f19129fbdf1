# A holder kept `--port` open

**Found by** a model tester, on `mete stage`.

**How it showed.** No other run could use that port while the command ran.

**Cause.** The socket was closed only after the hold.

**Fix.** It is closed with the round.

**Test.** `TestAHolderFreesItsPortAndOutlastsSignals`.
