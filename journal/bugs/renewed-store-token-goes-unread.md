# A renewed token for Azure, Google or the Hub went unread

**Found by** a model tester, on the cloud connectors.

**How it showed.** An agent whose manifest lay in the store sent the old token for as long as it ran, and missed every
later release.

**Cause.** Those three backends read the file of credentials once, and a manifest's source lives as long as the process.

**Fix.** `source.renewing` makes such a backend anew when it is denied and its file has changed, and repeats the
request.

S3 and the web do not go through it, and renew for each request instead (`TestRenewedCredentialsAreTakenUp`). A new web
backend would forget which reads still await their check for overwrites. Both also make requests that bypass the wrapper,
and S3 renews keys from files that `--credentials` does not name.

**Test.** The case "renewed credentials" of `sourcetest.Mock.Suite`, which all three run.
