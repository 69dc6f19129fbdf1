# An ssh alias that only its own host could resolve hung the run

**Found by** a model tester, on `mete stage`.

**How it showed.** Each host bought a share, and none finished.

**Cause.** A name was taken for good if its own host resolved it, even to 127.0.1.1.

**Fix.** A caller that cannot resolve a name calls the address where ssh reached that host. A name that
resolves is still preferred, for hosts behind NAT.

**Test.** `TestAHostWhoseNameDoesNotResolveIsCalledWhereSSHReachedIt`.
