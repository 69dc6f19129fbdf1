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
| A sealed job keeps an unchanged file of a pack that has changed, and finishes (seed 232) | Mended. The importer says which members are own reads, and that goes on record with the pack | `TestAnOwnReadOutlastsASealedNightThatChangesItsPack` |
| A peer reads the rest of a piece that has unproved chunks (seed 213) | Mended. The job still forgets that read, but then records the hashes of its own chunks for later jobs | `TestOwnReadsBesideUnprovedChunksOutlastAMoveToTheDirectRule` |

**Cost.** One more hash of each read that is called off. A right guess is now passed over if a run with no hash came in between.

**Left.** A seal finds an older copy's pieces by their hashes if the file has another name or version. The new record does not say who had read those. Once that job has finished,
a run under the direct rule reads them again. To pair such files by name instead would mend only some of it, and would link each changed file to the published copy, so it was not built.

**Test.** `TestAnOwnReadOutlastsASealThatGivesItsFileAnotherVersion` is expected to fail.
