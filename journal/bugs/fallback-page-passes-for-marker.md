# A server's page for missing names passed for the marker

**Found by** a model tester, on web servers and folders.

**How it showed.** With `--files-from-checksums`, half of a release was published while the marker was missing.

**Cause.** The checks for caches and fallback pages were skipped under any manifest. That is sound for a seal, which
shows its own end, but not for a list.

**Fix.** They are skipped only under a seal ([rule 2](../whole-releases.md)). A marker that a manifest names is asked for
too, which it was not.

**Test.** `TestTheCopyIsAWholeRelease` in internal/fleettest.
