# On Azure, a false length of 0 emptied the copy

**Found by** a model tester, on the cloud connectors.

**How it showed.** A `HEAD` gave a length of 0, and `get` replaced a sound copy with an empty file.

**Cause.** Only the web and S3 backends called `rest.ConfirmEmpty`.

**Fix.** `objects.Bucket.Stat` calls it for the other three stores. An empty object with no sum costs one more request.

**Test.** `TestAFalseLengthOfZeroIsNotBelieved` in internal/source/azure.
