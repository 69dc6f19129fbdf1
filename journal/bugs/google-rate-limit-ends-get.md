# Google's rate limit was taken for a denial

**Found by** a model tester, on the cloud connectors.

**How it showed.** A throttle of two seconds, reported as 403 `rateLimitExceeded`, ended `get` and blamed the
credentials.

**Cause.** `gcs.refusal` made every 403 final, and never read the reason in the body.

**Fix.** Both of Google's reasons pass. `Refusal.Throttled` lets any backend say that a refusal is a throttle whatever
its status, so `backend.Busy` now also knows S3's throttling codes. No real service was asked.

**Test.** `TestOnlyARateLimitMakesADenialPass` in internal/source/gcs.
