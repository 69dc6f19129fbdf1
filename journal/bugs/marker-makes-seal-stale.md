# A marker that was written last made every seal stale

**Showed.** Upload, seal, marker: seven agents took the quorum rule and made about 945 reads, where `mete plan` gave the seal rule
and 308.

**Found by.** An outside test of 0790001.

**Cause.** The marker is one of the listed files, and a seal is bound to them all.

**Fix.** A seal that does not fit is tried on the tree without the marker (`seal/marker.go`). If the marker has bytes, each peer
reads it until two reads agree, and its roots join the job beside those of the seal's pages. It then travels like any sealed file.
`mete get` takes `--marker` for this, so that it is in the agents' job. Seals are written as before.

**Cost.** Each peer reads such a marker twice, so it may have at most 64 KiB. A larger one makes the seal stale, with a warning
that says so.

**Test.** `TestAMarkerThatFollowsTheSealLeavesItGood`: empty, first, last, of several pieces in a folder, and under the direct
rule, for two nights with `get` among agents. 0790001 takes the seal for stale in each.

**Tried.** Passing over an empty marker only, and only in agents.
