# A mirror that is filled before the listed tree is called lagging

**Found by** a model tester, on sources and releases. Release dea0d410 does not have it.

**How it shows.** A JSON index lists files that are redirected to a mirror. The publisher uploads there first, with a
tool that keeps no times. `get` and `mete seal` both refuse the tree.

**Cause.** The guard against [lagging mirrors](bug-lagging-mirror-mixes-releases.md) takes any older time for an older
release. Sizes and times cannot tell the two cases apart.

**Still open.** The error and the upgrade notes name the ways on: a manifest, or `--skip-unfit-seal`.

**Test.** `TestAMirrorMayBeFilledBeforeTheListedTree` in internal/fleettest shows it.
