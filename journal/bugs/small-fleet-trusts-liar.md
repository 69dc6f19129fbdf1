# A small fleet believed every peer under --faults byzantine

**Showed.** Three peers at the default `--beta`, one of them serving other bytes. Both honest peers said done with those, under
"rule=quorum".

**Found by.** An outside test of 0790001.

**Cause.** 0.3 of three peers was rounded down to no liar, and with none the core runs the crash rule.

**Fix.** A `--liars` above 0 is at least one peer. Two peers read directly unless every file has a hash, as one liar is half of them. With
`--liars 0` the `start` event says that any one peer is believed.

**Cost.** Such a fleet reads each piece twice. What 0790001 took on trust there is fetched again, unless the copy is finished and every file
had a hash.

**Test.** `TestOneLiarOfThreeForgesNothing`, in which both honest peers held the forgery on 0790001, and
`TestNoJobWithoutADrawnSeedRestsOnItsOrders`.
