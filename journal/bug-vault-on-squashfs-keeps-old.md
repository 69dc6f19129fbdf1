# A vault on a new image keeps its old ETags

**Found by** a model tester, on the fixes to sources. Release dea0d410 has it too.

**How it shows.** `mete vault` serves a squashfs image with fixed times, and then the next one. `get` says done with the old bytes.

**Cause.** Such files keep their inodes, sizes and times. The vault knows that it cannot rely on those, but hashes them into
ETags that readers trust.

**Still open.** The vault must tell its readers which versions are only times, so that they ask for a manifest or
`--trust-mtime`, as a path does. That changes its listings and headers, and was not tried.

**Test.** `TestAVersionWithNoChangeTimeShowsThatInItsETag` in internal/source/folder shows it.
