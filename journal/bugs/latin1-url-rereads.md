# If a path was not UTF-8, every unchanged file was bought again

**Showed.** `get http://HOST/caf%E9/` reused nothing from one night to the next.

**Found by.** A tester of the vault's clients.

**Cause.** The job's record is JSON, which replaces such a byte. So the file on record was never the one in the listing. The same went for an ETag, and for the note of weak sums.

**Fix.** For such a file both records also keep its path and ETag in hex.

**Cost.** A record that was written before this lacks them, so that copy is bought once more.

**Test.** `TestAPathOrETagThatIsNotUTF8OutlastsTheRecords` fails without the fix.
