# Seven sound releases are refused (open)

**Found by** model testers, as leads on the sources. A model then showed each in a fleet test, on a path or a mock server.

**How it shows.** `get` ends with an error, or waits, and says no `done`. The causes are from reading the code. No mend was tried.

| Bug | Case and cause | Test, which is expected to fail |
|---|---|---|
| dead-upstream-holds-deletion | A release deletes a file, and the server answers unknown names with 502. Peers ask for a file that has left the index, and take that answer for an outage. Under a seal they do so only since [another fix](bug-listed-seal-drops-denied-files.md) | `TestAFileMayLeaveASealedTreeWhoseServerFailsOnUnknownNames` |
| spelling-check-refuses-deletion | Apache's `CheckSpelling` answers the same question with 300, which does not count as an absence | `TestAFileMayLeaveAServerThatSuggestsOtherNames` |
| emptied-bucket-is-refused, since [mended](real-clouds.md#listings) | A prefix with no keys counts as a wrong URL, even with `--allow-empty` | `TestAnEmptiedBucketMayEmptyACopy` |
| namesake-lends-its-checksum | A list does not say where its top is, so `lineFor` gives the single file `pkg/a` the line for `a` | `TestASingleFileMayHaveANamesakeAtTheTopOfItsList` |
| path-refuses-copied-links | `--copy-unsafe-links` seals a file where the path has a link, which its reader does not follow. The error blames an upload | `TestAPathMayServeASealThatCopiesItsOutwardLinks` |
| odd-folder-name-stops-selection | A folder whose name is not UTF-8 is refused, though all its files are excluded | `TestAFolderOfExcludedFilesMayHaveAnyName` |
| empty-page-ends-listing, since [mended](real-clouds.md#listings) | An S3 listing does not go on from an empty page that has only a `NextMarker` | `TestAnEmptyPageOfKeysMayNameOnlyTheNextMarker` |

`forTree` makes a like mistake to the fourth, under `--files-from-checksums` at `/pkg/` with `--exclude /pkg/`. That has no test.
