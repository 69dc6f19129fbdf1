# A frozen peer failed its own relaunch

**Found by** a model tester, on the operator's tools.

**How it showed.** `stage` failed with "in use by another mete process", with minutes of `--timeout` left.

**Cause.** The new peer waited only as long as a peer that is cut off can live, but a frozen one lives longer.

**Fix.** A peer can now [recognise its forerunner](rerun-meets-cut-off-peer.md). Within one run it waits for that
without a limit, and says so.

**Test.** `TestARelaunchedPeerWaitsForAFrozenForerunner`.
