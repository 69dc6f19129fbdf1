# One refusal of a hidden marker stopped an agent until the next release

**Showed.** One request for `.done`, in the middle of a look, got a 404. The agent said for good that the tree lacks its marker.

**Found by.** A tester of operations, who failed each request of a night once.

**Cause.** The agent waited for the marker to change, but its watcher had seen it there all along.

**Fix.** That look now counts as failed, and is made again after the usual backoff.

**Cost.** While a cache keeps a removed marker, the tree is listed at gaps that double.

**Test.** `TestARefusalOfAHiddenMarkerThatPassesStopsNoAgent`, which fails without the fix.
