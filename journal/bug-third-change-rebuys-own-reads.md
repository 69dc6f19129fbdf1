# Some chains of three runs buy own, saved reads again (open in part)

**Showed.** [The seeded test of the bill](what-the-bill-can-promise.md) found such chains, and its model had been made to excuse them.

**Found by.** That test. A model tester's fleets with changing flags raised alarms of the same kinds.

**Cause.** The record did not keep who had read a chunk, or kept a doubt for a whole file.

| Chain | Now | Test |
|---|---|---|
| A hash ties a file to an older one, and is dropped in mid-sync | [Mended](bug-guess-spreads-past-its-hash.md). Own reads are offered apart from the guess | `TestAnOwnReadOutlastsTheHashThatTiedItsFile` |
| A read is called off since its piece has come from a peer. A stricter job follows | Mended. The journal keeps a SHA-256 of what the vault had served, which counts only where the settled piece has those bytes | `TestAReadThatWasCalledOffOutlastsAStricterDeclaration` |
| A job under the crash rule takes over own reads in mixed pieces, and finishes | Mended by the same record | The seeded test, which no longer excuses it |
| A wrong guess from an older job displaces saved chunks, or makes their file fail its hash | Mended. Under a seal no guess fills a piece that has remnants. Under a hash no partial guess joins bytes of the right version | `TestAGuessEndangersNothingThatIsKnownToBeRight` |

**Cost.** One more hash of each read that is called off. A right guess is now passed over if a run with no hash came in between.

**Left.** A seal finds an older copy's pieces by their hashes if the file has another name or version, or lies in a pack that has changed. The new record does not say who had read those. Once that job has finished,
a run under the direct rule reads them again. To pair such files by name instead would mend only some of it, and would link each changed file to the published copy, so it was not built.
And what a peer has read of an unfinished piece that also has unproved chunks passes to no other job. That was never called saved.

Of 500 drawn sequences, 7 failed the stricter model before the last row's mend. Two of those still do, one for each of these causes, as far as reading the code shows.

**Test.** `TestAnOwnReadOutlastsASealThatGivesItsFileAnotherVersion` is expected to fail.
