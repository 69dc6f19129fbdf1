# An agent that assumed an AWS role never read its rotated keys

**Showed.** The profile had `role_arn` and `source_profile`. Once the source keys were replaced in the file, the agent asked for its
role with the old ones without end, and synced nothing until it was restarted.

**Found by.** A tester of the vault's clients, attacking the mend of [s3-token-never-renewed](s3-token-never-renewed.md).

**Cause.** That mend read the file again only when the store refused keys that came straight from it.

**Fix.** Whenever credentials cannot be had, the AWS configuration is loaded again for the next attempt.

**Cost.** A read of those files at each such failure.

**Test.** `TestRotatedKeysBehindARoleAreTakenUp`. Without the fix every later listing fails with `InvalidClientTokenId`.
