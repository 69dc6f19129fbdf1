# A link to a folder made a fresh seal count as stale

**Showed.** On nginx `latest` was a link to `v1`. With `latest/.meta` in `--checksums`, or with `--marker v1/READY`, every `get` said to seal again, which could not help.

**Found by.** A tester of the vault's clients.

**Cause.** The server shows each file a second time below the link. Those two were not in the listing that had been sealed.

**Fix.** A name in `--checksums` that leads through one of the seal's links is asked for only if the seal does not fit, and must otherwise lead to a file of the copy. The marker is left out under all its names.

**Cost.** None.

**Test.** `TestALinkToAFolderMakesNoSealStale`. Both cases fail without the fix.

**Left.** A seal that was made without `--from` still does not fit if `--checksums` names a hidden file, since it has no hash for that. Seal with `--from`.
It is also still called stale if the marker's folder has a link to it and was empty when it was sealed, or is reached by an absolute link too. Put the marker at the top.
