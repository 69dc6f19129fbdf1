# An agent never saw a marker that starts with a dot

**Showed.** With `--marker .done` on nginx, the agent said that the marker was missing, and synced nothing, though each HEAD found
it.

**Found by.** An outside test of 0790001.

**Cause.** The agent wanted the marker in the listing too, and nginx lists no such names.

**Fix.** For such a name the HEAD is believed, unless a name that is not there gets the same answer, as from a fallback page. The
marker does not join the files, so it makes no seal stale.

**Cost.** Two more HEADs for each listing.

**Test.** `TestAMarkerMayStartWithADot`, with and without a fallback page. 0790001 never switches.
