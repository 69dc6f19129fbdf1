# Peers that were cut off outlived `stage`

**Found by** a model tester, on `mete stage`.

**How it showed.** They went on buying, published, and blocked the next run.

**Cause.** Heartbeats went one way.

**Fix.** The coordinator sends them too, and a peer stops after 15 of its own with no input, unless it holds a
copy. It counts ticks, so its own pause does not end it. The cost: hosts do no work while `stage` is suspended
for over 30 s. They are then launched again, and that is not counted against them.

**Test.** `TestAPeerThatIsStoppedFromOutsideIsNotFailed`.
