# The refusal of a coarse seal advised what had been done already

**Showed.** Nine peers with a narrow selection refused a seal that was made with `--peers 9`, and advised sealing with `--peers 9`.

**Found by.** A model tester of the core.

**Cause.** `--peers` sizes the pieces for the whole tree, but a share is of the selection.

**Fix.** Under a selection the message names a `--piece-size` that fits it.

**Test.** `TestTheAdviceForACoarseSealFitsTheSelection`.
