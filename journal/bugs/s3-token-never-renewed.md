# On S3 a renewed credentials file was never read

**Showed.** A session token lapsed, and the file had a new one. The agent sent the old one without end.

**Found by.** An outside test of 0790001.

**Cause.** The SDK reads a credentials file once, so emptying its cache did nothing.

**Fix.** If the keys came from a file, any denial has it read again (`source/s3keys.go`). If it has other keys than the request
was signed with, the denial may pass. That covers a HEAD's bare 400, and a key that was replaced. Keys from elsewhere are left to
the SDK: they may differ each time, and then no denial would be final.

**Cost.** A read of the file at each denial. It was tried against a stand-in, not AWS.

**Test.** `TestRenewedCredentialsAreTakenUp`. On 0790001 a listing, a read, the seal and the marker all fail with each kind of
key.

**Tried.** Reading the file again only on `ExpiredToken`. A HEAD has no such code, so it was taken for denial, or for "no seal".
