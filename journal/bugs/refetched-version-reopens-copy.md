# A version that was fetched again reopened a closed copy

**Found by** a model tester, on the guards.

**How it showed.** After its only version was removed, a copy of mode 700 came back as 755, for good.

**Cause.** The folder was the only record of the `chmod`.

**Fix.** The agent notes the access of the version in use every few seconds, and when it starts and stops.
That is the model whenever the version is gone. A `chmod` and a removal that both fall between two looks
cannot be seen.

**Test.** cmd/mete/testdata/agent-private.txtar.
