# A seal in the tree named the last seal as data

**Found by** a model tester, on web servers and folders.

**How it showed.** With `--out` inside the tree, the second night's seal could never be synced: it held the hash of the
file that it replaced.

**Cause.** The scan of `--from` left the output out, but the vault's listing brought it back.

**Fix.** The sealer drops it from every listing. With `--from` it is known as the very file. Without, nothing maps the
vault to this disk, so it is known by the size of the seal at `--out` and the end of that path.

**Test.** `TestASealInTheTreeDoesNotNameTheLast` in internal/fleettest.
