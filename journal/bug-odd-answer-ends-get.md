# One odd answer from a web server ends a `get`

**Found by** a model tester, on other tools' public bug reports. Release dea0d410 has it too.

**How it shows.** A mock server answers one read with 403, as some limits on connections do, or with the whole file. `get` exits
with 1, and blames the credentials or the server's ranges.

**Cause.** Both answers are final.

**Fix, for the 403.** A read of data that is denied is made once more, after a pause. A denial is not billed.

**Still open for the range.** The vault may have billed the whole file for that answer. To go on would either leave `done`'s count of reads below the vault's,
or charge the peer for the file and so pass its ceiling. We built neither. The sync stops, and nothing saved is lost.

**Test.** `TestOneOddAnswerEndsNoGet` in internal/fleettest has both cases, and the second is expected to fail.
