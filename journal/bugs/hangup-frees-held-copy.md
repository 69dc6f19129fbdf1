# `SIGHUP` freed a held copy

**Found by** a model tester, on `mete stage`.

**How it showed.** Another run replaced the copies under a command.

**Cause.** A holder caught only two signals.

**Fix.** It catches all.

**Test.** `TestAHolderFreesItsPortAndOutlastsSignals`.
