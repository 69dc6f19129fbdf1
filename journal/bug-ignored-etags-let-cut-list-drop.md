# Under `--ignore-etags`, a cut list of checksums removed hidden files (open in part)

**Found by** a model tester, on the sources. Release dea0d410 has it too.

**How it showed.** Apache's index hid `README.txt`. The list was still being written, and `get` said done without that file.

**Cause.** With ETags ignored, every server was taken for nginx, which hides only names that begin with a dot.

**Fix.** Unless its index is nginx's JSON, such a server may now hide any name, so each file that leaves the list is asked for.
The first fix lacked that exception, and a model tester found plain deletions refused (ignored-etags-refuse-deletion).

**Cost.** Under that flag, nginx with an HTML index is treated as Apache is. A release that removes a file is refused while a cache serves that file, or if unknown names
are denied or redirected. The `Server` header cannot tell the two apart, as nginx may be the balancer in front of Apache.

**Test.** `TestACutListDropsNoHiddenFileWhenETagsAreIgnored` in internal/fleettest.
The cost is listed as ignored-etags-refuse-deletion, and `TestAFileMayLeaveAnHTMLIndexWhoseServerDeniesUnknownNames` is expected to fail.
