# An early seal ran up a bill without end

**Showed.** An agent paid for over three copies of one release. It now pays for 252 chunks of 400.

**Found by.** A model tester, on agents.

**Cause.** The wait between tries had a cap, and each try read a whole window.

**Fix.** The wait doubles without a cap, and a try reads the failed piece first. That alone let the bill grow with the logarithm of the time.
So after ten more tries that find the file's version unchanged, the agent waits for a new version or for `mete sync`. A vault that gives no version shows no
change, and only a read can, so there the wait goes on doubling.

**Cost.** A file whose bytes change under an unchanged ETag, over 17 hours after its seal, needs `mete sync`.

**Test.** `TestTheBillForASealThatIsAheadOfItsUploadEnds`.

**Elsewhere.** A stale piece that was read before its page of the table came stayed on record as saved. The agent then took no snapshot, and so did not watch the file for a change. Such a piece now counts as lacking.

**Later.** The test failed once under load, with 128 chunks against its limit of 120. Reading the failed piece first held back only new reads. Every other stale piece
on the disk was still read again at each try, and new pieces were read while a second read was under way, while the table was loading, and after the failure.
`budget/probe.go` now holds all of those back for the one piece. In twelve runs the worst peer paid 54, where it had paid 110. The cost is that a peer's first flipped bit under a seal
pauses its reading for one request. `TestOnePieceShowsWhetherTheVaultIsBehindItsSeal` fails without it.
