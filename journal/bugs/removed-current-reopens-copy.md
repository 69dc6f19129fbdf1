# Removing `current` reopened a closed copy

**Found by** a model tester, on sources and releases.

**How it showed.** After a `chmod` with the agent stopped, the next version was 755.

**Cause.** The fix of refetched-version-reopens-copy preferred the agent's note to a version that was still
there.

**Fix.** A new version gets what both allow.

**Test.** cmd/mete/testdata/agent-private.txtar.
