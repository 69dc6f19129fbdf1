# A peer that moves to another S3 endpoint buys its copy again

**Found by** a model tester, on sources. Release dea0d410 does not have it.

**How it shows.** Two stores outside AWS have the same bucket, bytes and ETags, each with its own times. After `AWS_ENDPOINT_URL`
changed, a peer read all 100 of its chunks again.

**Cause.** Outside AWS the [time of writing](../time-of-writing.md) is part of an object's version. So a mirror's time looks like an overwrite.

**A limit.** The record [now names the endpoint](other-endpoint-keeps-old-bytes.md), but that does not help. One gateway may have
two names. If its file was overwritten, the second name shows the old ETag and a new time, just as a sound mirror does. Only a read of
every byte tells them apart. For the same reason peers on two such buckets cannot share a job (mirrored-buckets-split-fleet).

**Test.** `TestAPeerThatMovesToAnotherS3EndpointKeepsItsCopy` in internal/fleettest shows it.
