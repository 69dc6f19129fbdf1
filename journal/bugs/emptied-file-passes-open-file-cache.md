# A list of checksums excused a file that a cache served as empty

**Found by** a model tester, on web servers and caches.

**How it showed.** An empty file with no line in the list got 5,000 bytes. nginx's `open_file_cache` still served it as empty, and `get` said done with that, though the index showed the new size and time.

**Cause.** A list need have no line for an empty file, so `checkMirrors` excused one. But it went by the size that was served.

**Fix.** A file that its index contradicts is never excused. One on a mirror still is, unless nginx's index gives it bytes. An empty file whose exact entry is empty too does not count as lagging.

**Cost.** Behind `open_file_cache` and an HTML index, an empty file that has been touched is refused until the cache lets go, as it already was without a list.

**Test.** `TestAListExcusesNoFileThatIsOnlyServedAsEmpty` in internal/resolve.
