# A part's own ETag was taken for a change

**Found by** a model tester, on the cloud connectors.

**How it showed.** On a stand-in that answers `HEAD ?partNumber=N` with the part's MD5, `get` listed without end and
read nothing.

**Cause.** `headPart` took any other ETag for a new version of the object.

**Fix.** It then asks about the whole object, and only that answer shows a change. On such a store each `HEAD` of a part
costs a second one.

**Test.** `TestAPartMayHaveAnETagOfItsOwn` in internal/source/s3.
