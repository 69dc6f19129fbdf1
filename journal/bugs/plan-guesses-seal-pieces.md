# mete plan guessed what was in a seal

**Showed.** 20 MB sealed in pieces of 16 MB. The plan's ceiling for 20 peers was 572 chunks, and on a quiet night one peer read 1,601.

**Found by.** An outside test of 0790001.

**Cause.** The plan supposed the piece size that `mete seal` would choose. It also supposed that any seal fits, and left the seal out of the
direct rule's bill.

**Fix.** It reads the seal's trailer, and goes by its piece size, its length and whether it fits.

**Cost.** `mete plan` of sealed data is billed for the trailer, mostly one chunk. `plan.txtar` held it to none, and now holds it to exactly
one; no free request shows the piece size.

**Test.** `TestThePlanGoesByTheSealThatIsThere`, which fails on 0790001.

**Kin.** Such a seal is now refused: [oversized-seal-pieces](oversized-seal-pieces.md).
