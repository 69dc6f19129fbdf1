# Behind a cache, a copy had one release's listed files and the last one's hidden files

**Showed.** nginx had `open_file_cache`, and one sealed release was switched for the next. `get --trust-mtime` exited with 0, with the new genome and the old `.index`.

**Found by.** A tester of the vault's clients.

**Cause.** The cache served the old seal, which was passed over as stale, and the old hidden file, which no listing can contradict.

**Fix.** A stale seal is refused, as one with links is, if it names a hidden file that has no hash and an ETag of mtime and size. `--skip-unfit-seal` goes on.

**Cost.** Such a tree is not synced between its upload and its seal.

**Test.** `TestNoHiddenFileIsTakenOnTheWordOfAStaleSeal`, which fails without the fix. At first an agent no longer said that it waits for the seal, which `TestAgentsOnNginx` showed.

**Kin.** [A hidden marker](cached-marker-outlasts-removal.md) could outlast its removal.
