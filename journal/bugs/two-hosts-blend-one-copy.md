# Peers with two hosts' URLs blended their files

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** Two servers had other bytes under one path, size and ETag (`"v1"`). Each peer said done with a blend.

**Cause.** A job's name covered no host, so each peer took the other's server for a mirror.

**Fix.** The host's name, without its port, is part of the job if some file has no hash and an ETag that is neither a
hash nor an mtime ([rule 4](../whole-releases.md)). Mirrors of such a server now need `--canonical`, and such a fleet must
upgrade together.

At first any `--canonical` took the host out of the job. That parted a peer on a mirror from the peers that use the
usual URL with no flag, as `TestPeersWorkTogetherOnlyOnOneObject` showed. So the flag can name the usual host.
It first did so by a whole URL, but a model tester showed that earlier copies with such a name were then bought again. The
form is now `//HOST/PATH`. The same tester found that the times of Caddy 2.6 and lighttpd passed for counters, which split
their mirrors. So an ETag that needs `--trust-mtime` is never bound to its host, even if it is really a counter.

**Test.** `TestPeersOfTwoHostsDoNotBlendTheirFiles` in internal/fleettest.
