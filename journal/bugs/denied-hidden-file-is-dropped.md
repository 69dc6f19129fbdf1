# A hidden file that the vault denied was deleted from the copy

**Showed.** A file that only the seal names began to answer 403. `get` removed it from the copy, and said done.

**Found by.** An outside test of 0790001.

**Cause.** `source.Unlisted` took every refusal for an absence.

**Fix.** Only "not found", or a folder in its place, is an absence (`source.Absent`). Any other refusal fails the look, names the
file, and says to serve it or to seal again without it. See also [denied-seal-drops-hidden](denied-seal-drops-hidden.md).

**Cost.** A vault that answers 403 for a hidden file that is really gone needs a new seal before peers go on.

**Test.** `TestAHiddenFileThatIsDeniedStaysInTheCopy`. On 0790001 `get` exits with 0.
