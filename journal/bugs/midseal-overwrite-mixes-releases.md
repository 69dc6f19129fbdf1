# An overwrite behind a gateway in mid-seal mixed two releases

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** Files behind versitygw were overwritten while `mete seal --skip-weak-checksums` read them. It exited with 0,
and so did a `get` that had files of both releases.

**Cause.** The seal's last look compared ETags, and not [times of writing](../time-of-writing.md).

**Fix.** It compares both.

**Test.** `TestASealSeesAnOverwriteBehindAGatewayInMidSeal` in internal/fleettest.
