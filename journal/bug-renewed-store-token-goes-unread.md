# A renewed token for Azure, Google or the Hub went unread

**Found by** a model tester, on the cloud connectors.

**How it showed.** An agent whose manifest lay in the store sent the old token for as long as it ran, and missed every
later release.

**Cause.** Those three backends read the file of credentials once, and a manifest's source lives as long as the process.

**Fix.** `source.renewing` makes such a backend anew when it is denied and its file has changed, and repeats the
request.

**Test.** The case "renewed credentials" of `sourcetest.Mock.Suite`, which all three run.
