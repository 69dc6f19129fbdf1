# A private file from `mete vault` arrived open

**Found by** a model tester, on the guards.

**How it showed.** A file of mode 600 that was fetched alone had mode 644.

**Cause.** The vault sent no mode with a file.

**Fix.** It does now. A single file's mode is kept outside the job, as a top folder's is, since in the job it
would make existing seals stale.

**Test.** cmd/mete/testdata/output-private.txtar.
