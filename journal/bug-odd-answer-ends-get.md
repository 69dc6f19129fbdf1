# One odd answer from a web server ends a `get`

**Found by** a model tester, on other tools' public bug reports. Release dea0d410 has it too.

**How it shows.** A mock server answers one read with 403, as some limits on connections do, or with the whole file. `get` exits
with 1, and blames the credentials or the server's ranges.

**Cause.** Both answers are final.

**Still open.** No mend was tried. Nothing saved is lost. To ask again for a range may have a whole file billed each time.

**Test.** `TestOneOddAnswerEndsNoGet` in internal/fleettest shows it.
