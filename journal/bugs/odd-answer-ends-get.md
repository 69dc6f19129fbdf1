# One odd answer from a web server ends a `get`

**Found by** a model tester, on other tools' public bug reports. Release dea0d410 has it too.

**How it shows.** A mock server answers one read with 403, as some limits on connections do, or with the whole file. `get` exits
with 1, and blames the credentials or the server's ranges.

**Cause.** Both answers are final.

**Fix, for the 403.** A read of data that is denied is made once more, after a pause. A denial is not billed.

**Fix, for the range.** The peer hangs up, and asks again. The vault may have billed the whole file, so the peer counts that, once a later answer has shown that ranges work.
To count it at once would leave a peer waiting at `--max-reads` before a server that has no ranges at all. Two such answers for one read, or four in a job, still stop the sync,
since each may cost a file.

**Tests.** `TestOneOddAnswerEndsNoGet` in internal/fleettest has both cases, and "ignored ranges" in the backends' suite checks the count and the bound.
