# Under `--ignore-etags`, a cut list of checksums removed hidden files

**Found by** a model tester, on the sources. Release dea0d410 has it too.

**How it showed.** Apache's index hid `README.txt`. The list was still being written, and `get` said done without that file.

**Cause.** With ETags ignored, every server was taken for nginx, which hides only names that begin with a dot.

**Fix.** Unless its index is nginx's JSON, such a server may now hide any name, so each file that leaves the list is asked for.
The first fix lacked that exception, and a model tester found plain deletions refused (ignored-etags-refuse-deletion).

**Cost, since mended.** Under that flag nginx with an HTML index is treated as Apache is, so a deletion was refused if unknown names were denied
or redirected. But that flag needs a hash for every file, so a file that has left the index has left the list too. An answer that any unknown
name gets now counts as "gone" there, as it does under `--files-from-checksums`. A file that is still served stops the sync, as before.

**Tests.** `TestACutListDropsNoHiddenFileWhenETagsAreIgnored` and `TestAFileMayLeaveWhateverTheServerAnswersForUnknownNames` in internal/fleettest.
