# Seven sound releases are refused

**Found by** model testers, as leads on the sources. A model then showed each in a fleet test, on a path or a mock server.

**How it shows.** `get` ends with an error, or waits, and says no `done`. The causes are from reading the code.

| Bug | Case and cause | The test that first showed it |
|---|---|---|
| dead-upstream-holds-deletion | A release deletes a file, and the server answers unknown names with 502. Peers ask for a file that has left the index, and take that answer for an outage. Under a seal they do so only since [another fix](listed-seal-drops-denied-files.md) | `TestAFileMayLeaveASealedTreeWhoseServerFailsOnUnknownNames` |
| spelling-check-refuses-deletion | Apache's `CheckSpelling` answers the same question with 300, which does not count as an absence | `TestAFileMayLeaveAServerThatSuggestsOtherNames` |
| emptied-bucket-is-refused, since [mended](../real-clouds.md#listings) | A prefix with no keys counts as a wrong URL, even with `--allow-empty` | `TestAnEmptiedBucketMayEmptyACopy` |
| namesake-lends-its-checksum | A list does not say where its top is, so `lineFor` gives the single file `pkg/a` the line for `a` | `TestASingleFileMayHaveANamesakeAtTheTopOfItsList` |
| path-refuses-copied-links | `--copy-unsafe-links` seals a file where the path has a link, which its reader does not follow. The error blames an upload | `TestAPathMayServeASealThatCopiesItsOutwardLinks` |
| odd-folder-name-stops-selection | A folder whose name is not UTF-8 is refused, though all its files are excluded | `TestAFolderOfExcludedFilesMayHaveAnyName` |
| empty-page-ends-listing, since [mended](../real-clouds.md#listings) | An S3 listing does not go on from an empty page that has only a `NextMarker` | `TestAnEmptyPageOfKeysMayNameOnlyTheNextMarker` |

`forTree` made a like mistake to the fourth, under `--files-from-checksums` at `/pkg/` with `--exclude /pkg/`.

**The mends.** The tests are in refused_deletions_test.go and sound_releases_test.go, in internal/fleettest.

- **Spelling.** A status of 300 counts as "not found". With only one like name Apache redirects to it, and under `--checksums` that is still
  refused. We wrote a rule for it and took it out again: a real alias that a cut list has lost looks the same.
- **Dead upstream** is now a stated limit. We weighed taking a 502 for "gone" if a name that never existed gets one too, and a kept file is
  served. But a balancer with one dead server gives those three answers by chance, and a denied folder would then be deleted.
  The peer still waits, and each warning now names `--allow deletions`.
- **Namesake.** The list's own folder decides, if the list lies above the file in the vault. Otherwise the longest ending of the path does, since
  a like name in a parent folder is commoner than a subfolder that is named like its parent. A wrong choice only fails the hash.
  A list that names the whole release is never cut down to a folder.
- **Copied links.** We first had a path follow a link out of its tree for any file that a seal names. But a reader may pass a piece on before the seal has
  judged it, and a test rightly holds that a path shows nothing outside its tree. So the error now gives the cause, and `--allow outward-links` follows the link.
- **Odd folder.** Under a selection such a folder is listed but gets no entry. It is still refused if it is empty or has a selected file.
