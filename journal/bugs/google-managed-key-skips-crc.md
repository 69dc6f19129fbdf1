# Under a customer-managed key, Google's files went unchecked

**Found by** a model tester, on the cloud connectors.

**How it showed.** A flipped bit in a file of a tree was published.

**Cause.** Google lists no CRC for such objects, and a tree's sums came from the listing alone.

**Fix.** The sum is asked for: by every peer for an object of over 8 MiB, and by its reader for a smaller one.

**Test.** `TestASumThatTheListingLacksIsAskedFor` in internal/source/gcs.
