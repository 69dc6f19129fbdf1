# After a change of S3 endpoint, a peer kept the bytes of the last

**Found by** a model, trying a model tester's lead. Release dea0d410 has it too.

**How it showed.** Two mock stores had one bucket name, and objects with the same sizes, times and ETags, which were no hashes.
After `AWS_ENDPOINT_URL` changed, `get` exited with 0 and the first store's bytes.

**Cause.** A copy's record named the bucket as its host, so the check on hosts saw no move.

**Fix.** Outside AWS the record names the endpoint too. A peer that moves is then asked for `--canonical`, as on the web, unless the ETags are hashes.
A record that names only a bucket fits any endpoint, so that an upgrade stops nobody.

**Test.** `TestAnETagThatIsNoHashMeansNothingAtAnotherS3Endpoint` in internal/fleettest.
