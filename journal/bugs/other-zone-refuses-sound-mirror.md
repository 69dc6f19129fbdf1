# A folder in another time zone made a sound mirror seem to lag

**Found by** a model tester, on sources. Release dea0d410 does not have it.

**How it showed.** One folder was redirected, with its HTML index, to a server further west. `get` refused a file of another folder
that was redirected to an exact mirror.

**Cause.** The guard against [lagging mirrors](lagging-mirror-mixes-releases.md) held each file to every zone that it had seen.

**Fix.** A file is held only to the zones of the host that listed it.

**Test.** `TestAMirrorLagsWhateverTheIndexesZone` in internal/source/web.
