# A test of real fleets wanted a conviction that is not always due

**Showed.** `TestFleets`, in the case "the adversary", failed in CI with no liar convicted, though every copy was exact. It did so in 3 runs of 120, and in as many on 0790001.

**Found by.** CI.

**Cause.** The forgers forge only a few pieces, and the test wanted one of them convicted. In the failed runs that we read, either no peer saw a mismatch, or those that did got the true bytes and
finished without convicting anybody. No promise asks for more. We did not trace which step of the race decides it.

**Fix.** Of the test. The case keeps its fleet, its faults and its other limits. The conviction is demanded of ten simulated nights with these forgers, in which honest peers hear them first.
The case "hostile peers" still wants the lab's adversary convicted among real processes.

**Cost.** A conviction of these very forgers is no longer demanded of real processes.

**Tried.** We guessed that the orders sometimes left the forgers nothing to forge. They had forged in each failed run that we counted.

**Test.** `TestBuriedForgeriesConvictTheirSigners`.
