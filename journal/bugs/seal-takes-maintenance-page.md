# `mete seal` sealed a maintenance page

**Found by** a model tester. Only the name of the find was kept, so it was reproduced from the code.

**How it showed.** The server answered with a maintenance page, and `mete seal URL` exited with 0. Peers believe a seal,
so each would have replaced its copy with the page.

**Cause.** The checks for such pages were in `resolve`, which the sealer did not use.

**Fix.** The sealer refuses HTML under a name that is not a page's, and a small file that is served in the seal's place
too, by the peers' own check. `--from` is the way on. It costs one `HEAD` for a single file of up to 1 MiB.

**Test.** `TestAMaintenancePageIsNotSealed` in internal/fleettest.
