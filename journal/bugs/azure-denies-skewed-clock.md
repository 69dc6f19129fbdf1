# Azure denied a peer whose clock was wrong

**Found by** a model tester, on the cloud connectors.

**How it showed.** With an account key and a clock that was 20 minutes off, `get` exited and blamed the credentials.

**Cause.** Requests were always signed by this machine's clock.

**Fix.** A 403 passes if its request was dated far from the answer's `Date`, and later requests are dated by the store's
clock. That replaces `signedLongAgo`, which covered only a paused peer. The store's clock is adopted only after such a
denial, so a proxy that rewrites `Date` wrongly cannot break a peer whose own clock is right.

**Test.** `TestRequestsAreSignedByTheStoresClock` in internal/source/azure.
