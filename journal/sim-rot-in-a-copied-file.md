# The simulator blamed a peer for rot that it had excused

**Showed.** Seed 741422, one of 10,000: "has published piece 5", after a power cut.

**Cause.** Several pieces of a published file rotted. The repair of the first copied the file, the others' rot included, and published the copy.
The checker excused that, as the peer could not know: a simulated peer makes no last pass over its disk. The power then went while piece 5 was being repaired,
so that copy stayed in place. But rot that awaits repair was remembered by the file that it had struck, and the copy is another.

**Fix.** The checker also remembers the file and the bytes when it excuses rot in a published copy. Any other bytes, another file, or `done` still fail. mete is unchanged.

**Test.** `TestRotThatARepairCopiedAwaitsItsOwn` plays that night under 150 seeds, of which some fail without the fix. Seed 741422 itself no longer takes that course.
