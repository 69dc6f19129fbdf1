# A sealed link stood for other bytes than the vault served there

**Showed.** In the vault `latest` led to release 2, and in the folder of `mete seal --from` to release 1. Every copy had release 1 there, and said done.

**Found by.** A tester of the vault's clients.

**Cause.** A link was carried if each name below it led to something, whatever that was.

**Fix.** It must lead to a file of the same size, and the same ETag or hash; and where the vault lists links, be the same link. Any other arrives as what the vault serves, and `mete seal` fails if its size is not that of your own.
An earlier seal with such a link is refused.

**Cost.** Where a link was uploaded as copies, and those got other ETags and have no hash, as under S3's KMS, it now arrives as copies. Such a tree must be sealed again. Not uploading the copies keeps the link.

**Test.** `TestASealedLinkLeadsToTheBytesThatTheVaultServesThere`, which fails without the fix.
