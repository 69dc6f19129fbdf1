# A mirror that is filled before the listed tree is called lagging

**Found by** a model tester, on sources and releases. Release dea0d410 does not have it.

**How it shows.** A JSON index lists files that are redirected to a mirror. The publisher uploads there first, with a
tool that keeps no times. `get` and `mete seal` both refuse the tree.

**Cause.** The guard against [lagging mirrors](lagging-mirror-mixes-releases.md) takes any older time for an older
release. Sizes and times cannot tell the two cases apart.

**Now a stated limit,** as no program could mend both this and that bug. Take an index that lists a file as of 12:00:05, and a mirror that
serves it as of 12:00:00, at the listed size. In one world the mirror was filled first. In the other, a release of 12:00:00 was
corrected five seconds later, and the mirror lacks the correction. The index's server sends no bytes of its own, so every request has
the same answer in both. To copy in the first is to say `done` with an old file in the second. A limit on the lag only moves
the two times. We keep the refusal, which comes before any read. The error and the upgrade notes name the ways on: a manifest, or
`--allow mirror`.

The same holds for what is left of html-index-refuses-sound-redirects: a small stub in an HTML index, which is redirected to an older
and larger file. We weighed reading the index's sizes. But a file that has shrunk, on a mirror that is behind, shows just those sizes and times.

It holds for zoned-index-refuses-sound-mirror too, which a model tester found. An HTML index shows 13:00, every file is redirected, and the mirror says 12:05 UTC.
Either the index is an hour east of UTC and the mirror was filled five minutes later, or the index is in UTC and the mirror lacks a release.
No answer names the zone.

**What was mended.** We set out to accept such a mirror wherever the index has exact times. That cannot be done, for the reason above:
the test of this bug and the test of a lagging mirror differ only in the bytes that the mirror holds. But a mirror with the index's own
paths on another host had no way on at all. Any other time there, even a later one, was taken for a stale cache, and neither a hash nor
a flag lifted that. It now goes by the same rule as every mirror, so a later time, a hash or `--allow mirror` lets it through.

**Test.** `TestAFileWithNoHashComesOnlyFromAMirrorThatIsSeenToBeCurrent` and `TestAHashLetsAFileComeFromAnyMirror` in internal/fleettest.
