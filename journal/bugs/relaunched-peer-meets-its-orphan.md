# A relaunched peer met its forerunner, and failed its host

**Found by** a model tester, on `mete stage`.

**How it showed.** "In use by another mete process", or "address already in use".

**Cause.** The end of the launcher was taken for the end of the peer.

**Fix.** A relaunched peer waits for the output and the port as long as a cut-off peer can live, 44 s.

**Test.** `TestARelaunchedPeerWaitsForItsForerunner`.
