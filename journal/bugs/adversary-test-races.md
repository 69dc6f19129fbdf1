# A test of real fleets wanted a conviction that is not always due

**Showed.** `TestFleets`, in the case "the adversary", failed in CI with no liar convicted, though every copy was exact. It did so in 3 runs of 120, and in as many on 0790001.

**Found by.** CI.

**Cause.** The forgers forge only a few pieces, and the test wanted one of them convicted. In the failed runs that we read, either no peer saw a mismatch, or those that did got the true bytes and
finished without convicting anybody. No promise asks for more.

We later traced 150 runs, of which one convicted nobody. There one peer had taken one forged piece. Both forgers were *exposed* to it already, as they also sign junk for pieces that it is sure of. So when the file mismatched,
the piece gave way at once to an honest reader's. A conviction needs the forged bytes and the true ones to be compared, and these forgers open nothing, so with its only copy gone none could follow.
That is no fault: an exposed peer's votes count for nothing either, and the night was the cheaper for it, at 1.03 copies read where a run with convictions read 1.83. To keep a forgery as evidence would only delay the copy.

**Fix.** Of the test. The case keeps its fleet, its faults and its other limits. The conviction is demanded of ten simulated nights with these forgers, in which honest peers hear them first.
The case "hostile peers" still wants the lab's adversary convicted among real processes.

**Later.** The lab now goes on after `done` until a conviction comes. With that the case had one in all of 348 runs, so it demands one again.

**Tried.** We guessed that the orders sometimes left the forgers nothing to forge. They had forged in each failed run that we counted.

**Test.** `TestBuriedForgeriesConvictTheirSigners`.
