# Two small slips put the vault's password in the log

**Showed.** `METE_CREDENTIALS=user:password` was quoted as a missing file. A password of digits and then a slash made the whole URL appear
at each retry.

**Found by.** An outside test of 0790001.

**Cause.** The error named the file. And `Redact` trusted the parser, which takes such a user for the host, and the password for a port and
a path.

**Fix.** The name of a credentials file that cannot be read is never quoted, for S3 either. If a URL has a port or a user, and a later `@`,
nothing before that is shown. (A tester of this fix found the case with a user: `p@ss/word`.)

**Cost.** Errors about a real path with an `@`, behind a port or a user, show only its end. A failed dial may still name the user and the
leading digits, as the host and port that they were taken for.

**Test.** `TestASecretInTheWrongPlaceStaysOutOfErrors` fails on 0790001.

**Tried.** Refusing such URLs, which also refused real paths; see `TestAPathMayHoldAnAt`.

**Kin.** Go's client quoted a malformed `Location`, signature and all, and the S3 library an endpoint with a password in it. The first is
now left out of the error, and the second refused. `TestASecretInARedirectOrAnEndpointStaysOutOfErrors` showed both.
