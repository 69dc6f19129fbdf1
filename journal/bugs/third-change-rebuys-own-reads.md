# Some chains of three runs buy own, saved reads again

**Showed.** [The seeded test of the bill](../what-the-bill-can-promise.md) found such chains, and its model had been made to excuse them.

**Found by.** That test. A model tester's fleets with changing flags raised alarms of the same kinds.

**Cause.** The record did not keep who had read a chunk, or kept a doubt for a whole file.

| Chain | Now | Test |
|---|---|---|
| A hash ties a file to an older one, and is dropped in mid-sync | [Mended](guess-spreads-past-its-hash.md). Own reads are offered apart from the guess | `TestAnOwnReadOutlastsTheHashThatTiedItsFile` |
| A read is called off since its piece has come from a peer. A stricter job follows | Mended. The journal keeps a SHA-256 of what the vault had served, which counts only where the settled piece has those bytes | `TestAReadThatWasCalledOffOutlastsAStricterDeclaration` |
| A job under the crash rule takes over own reads in mixed pieces, and finishes | Mended by the same record | The seeded test, which no longer excuses it |
| A wrong guess from an older job displaces saved chunks, or makes their file fail its hash | Mended. Under a seal no guess fills a piece that has remnants. Under a hash no partial guess joins bytes of the right version | `TestAGuessEndangersNothingThatIsKnownToBeRight` |
| A sealed job keeps an unchanged file of a pack that has changed, and finishes (seed 232) | Mended. The importer says which members are own reads, and that goes on record with the pack | `TestAnOwnReadOutlastsASealedNightThatChangesItsPack` |
| A peer reads the rest of a piece that has unproved chunks (seed 213) | Mended. The job still forgets that read, but then records the hashes of its own chunks for later jobs | `TestOwnReadsBesideUnprovedChunksOutlastAMoveToTheDirectRule` |
| A job under the crash rule takes over a piece whose own chunks were recorded by its root (seed 1192, in part) | Mended. They now count among the own runs | `TestOwnChunksOfAMixedPieceOutlastAJobUnderTheCrashRule` |
| A wrong guess lies in the place of a piece that the seal finds in another base (seed 712). This needs no stricter job | Mended. The guess is dropped when its page comes | `TestAWrongGuessGivesWayToAnOlderCopyThatTheSealFinds` |

**Cost.** One more hash of each read that is called off. A right guess is now passed over if a run with no hash came in between.

**Left.** A seal finds an older copy's pieces by their hashes if the file has another name or version. The new record does not say who had read those. Once that job has finished,
a run under the direct rule reads them again. To pair such files by name instead would mend only some of it, and would link each changed file to the published copy, so it was not built.

About one drawn sequence in a hundred still fails, of the first 1,300; CI runs 32. They were traced only by reading the code. In most, such as 547, a piece is taken from the newest base that has it,
though an older one records it as an own read. In others, such as 1231, a hash is tried on an unfinished sealed job's bytes of a file that has since changed, and the file fails it. Seed 1138 was not traced.

**Test.** `TestAnOwnReadOutlastsASealThatGivesItsFileAnotherVersion` is expected to fail.
So is `TestOwnReadsOutlastAWrongGuessFromASealedJob`, which plays seed 1231 (sealed-guess-costs-own-reads). Seed 514 has passed since
[the direct rule takes no such guess](unjudged-guess-keeps-old-bytes.md). Seeds 547 and 1138 have no marked test, since they failed only one and four runs of five.

**Mended in full** by [the log of facts](../facts.md). A read is a fact about bytes, so it no longer matters which jobs hold them in between. A read of another version is restated as an unpinned read of this one, which counts beside the seal's word. A hash is no longer tried on part of a file that only a seal had named. The tests that were expected to fail now pass.
