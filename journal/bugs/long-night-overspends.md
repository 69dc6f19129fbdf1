# A night of over two hours spent each peer's whole credit

**Showed.** Eight simulated peers under the quorum rule, a slow vault and no fault. The worst read 2,716 chunks where the plan said 1,702,
and the night took 6 h 48 min.

**Found by.** An outside test of 0790001.

**Cause.** A signer may have 256 batches of claims, which bounds the memory that liars can take. Batches went by the clock, so an honest
peer used them up in two hours. Nobody took its claims after that, and all read on credit in each other's place.

**Fix.** Once half of its batches are used, a peer signs one only when it is large enough for the rest to last as long as its quota of
claims. A shorter one is for when no read is under way, and its wait doubles after every three.

**Cost.** After the first hour or so, claims go out in larger steps. A night that stops and goes for days can still use the last batch.

**Test.** `TestBatchesLastThroughALongNight`. On 0790001 a day's reading took over 500 batches.

**Tried.** Larger batches alone. A night whose reads stop and go still took 569. Not tried: having the backstop poll while reads on credit are all that a peer gains.
