# A peer that moves to another S3 endpoint buys its copy again

**Found by** a model tester, on sources. Release dea0d410 does not have it.

**How it shows.** Two stores outside AWS have the same bucket, bytes and ETags, each with its own times. After `AWS_ENDPOINT_URL`
changed, a peer read all 100 of its chunks again.

**Cause.** Outside AWS the [time of writing](time-of-writing.md) is part of an object's version. A copy's record does not name the
endpoint, so a mirror's time looks like an overwrite.

**Still open.** No mend was tried. One would record the endpoint, and must not hide an overwrite behind a gateway that has two names.

**Test.** `TestAPeerThatMovesToAnotherS3EndpointKeepsItsCopy` in internal/fleettest shows it.
