# On an overlay, the last release's bytes were called done

**Found by** a model tester, on other tools' public bug reports.

**How it showed.** The source was an overlay over squashfs, as in a container. A new image had the same sizes and
mtimes, and `get` kept the old bytes.

**Cause.** An overlay was trusted to keep change times, but it passes on its lower layer's. squashfs gives the mtime
instead.

**Fix.** On an overlay each file is judged by itself. Its change time counts only if it has nanoseconds, and either
differs from the mtime or comes with a time of birth. Other files need a manifest or `--trust-mtime`. Each listing also
forgets what was known of the devices, since another file system may have the same number.

**Test.** `TestAnOverlayIsTrustedFileByFile` in internal/source/folder.
