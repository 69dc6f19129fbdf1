# Hosts at `--max-reads` passed for busy

**Found by** a model tester, on `mete stage`.

**How it showed.** Late hosts were never let in, and nobody finished.

**Cause.** The coordinator took a `progress` event after `waiting` for the end of the wait.

**Fix.** Each peer states in a heartbeat whether it waits. That replaces the inference.

**Test.** `TestWhenARoundBegins`.
