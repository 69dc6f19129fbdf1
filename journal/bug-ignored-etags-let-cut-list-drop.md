# Under `--ignore-etags`, a cut list of checksums removed hidden files

**Found by** a model tester, on the sources. Release dea0d410 has it too.

**How it showed.** Apache's index hid `README.txt`. The list was still being written, and `get` said done without that file.

**Cause.** With ETags ignored, every server was taken for nginx, which hides only names that begin with a dot.

**Fix.** Such a server may now hide any name, so each file that leaves the list is asked for.

**Cost.** Under that flag, nginx's `open_file_cache` can have a release that removes a file refused for up to a minute.

**Test.** `TestACutListDropsNoHiddenFileWhenETagsAreIgnored` in internal/fleettest.
