# On S3, a maintenance page ended a listing early

**Showed.** A tree of 1,500 keys was on MinIO, behind a balancer. One of its two backends answered with a page, and status 200. `get` replaced a whole copy with the first 1,000 files, and said done.

**Found by.** A tester of the vault's clients.

**Cause.** The SDK takes an empty body, or any markup, for a listing with no fields, and mete took that for the last page. The balancer cut both listings at the same place, so they agreed.

**Fix.** An answer with no `IsTruncated`, `Name`, `KeyCount` or key is no listing. It is asked for again, as after a 503.

**Cost.** An endpoint that is really a web server is now waited for, with a warning that names `AWS_ENDPOINT_URL`. It used to fail with "no key has this prefix".

**Test.** `TestAWebPageIsNotTakenForAPageOfKeys` fails without the fix. The tester's balancer now gives 1,500 files in 20 runs of 20.
