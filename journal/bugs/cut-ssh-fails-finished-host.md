# A cut connection failed a host that had finished

**Found by** a model tester, on `mete stage`.

**How it showed.** With four exact copies, `stage` exited with 1 and skipped its command.

**Cause.** Since cut-off peers stop, `done` and the loss can arrive together, and any loss after the last
`done` was final.

**Fix.** Until the command has begun, a loss has every host launched again. With no command it does not undo
`done`.

**Test.** `TestAHostThatIsLostBeforeItHoldsItsCopyIsLaunchedAgain`.
