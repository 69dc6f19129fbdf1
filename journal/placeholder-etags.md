# An ETag that is a placeholder

**Problem.** A gateway that serves a folder as S3 may give every file one ETag. In the outside checks a file was replaced by one of the same size, and all three peers said done with the old bytes. The listing showed the new time.

| Option | Outcome |
|---|---|
| Put the time in every object's version | Rejected on paper. Every stored copy is bought again, every seal goes stale, the same bytes uploaded twice are bought twice, and regional buckets disagree on the job |
| Do so wherever no sum checks the ETag | Rejected on paper. The same costs fall on SSE-KMS, and on multipart objects in stores that hide their parts, though their ETags are sound |
| Look only for one ETag on several sizes | Kept as a second sign. It cannot see a single file |
| Judge the ETag's form | Chosen. One that is short, has no digit or under six different characters, repeats itself, or is the MD5 of nothing, is no hash. Every peer judges alike, with no request |

Such an object's version is its ETag and its time. That is no better than nginx's, so it needs a hash, a seal or `--trust-mtime`, and a read that no hash checks is confirmed afterwards.
Every other version is spelled as before, so stored copies and seals stay good.

**A constant that looks random** passed all that: on a single file, or if each object has its own. `get` said done with the old bytes in 10 of 12 such trials.
So a peer now remembers the time of each object whose ETag no sum checks, and stops if that moves while the ETag and size stay. `--trust-mtime` puts the time into those versions, on every peer alike.
To fetch the object again without asking would not be safe: the job would keep its name, so a peer that has yet to notice would serve the old bytes.
A sound store is stopped wrongly if it gets the same bytes twice, and has neither MD5s for ETags, nor sizes of parts, nor any other sum. `TestAChangeUnderAConstantETagThatLooksRandomIsNotCalledDone` fails without the check.

**Uploads of one part** were caught by that wrongly: the same bytes again stopped a sync over plain HTTP, and were paid for under `--trust-mtime`. Believing every `-1` would let the gateways back in.
So the store is asked for the part (`HEAD ?partNumber=1`) over HTTP too, once the time has moved. Under `--trust-mtime` peers must agree on versions with no memory, so each such object takes two HEADs at every look.
A presigned URL, or a CDN that drops the query, cannot be asked, and still stops. `TestAnObjectOfOnePartThatIsUploadedAgainIsComparedOnce` failed first.

**Since then** every object whose time has moved is [read again](bugs/rewritten-object-keeps-old-bytes.md), outside AWS.
That replaced the remembered times, and the stop.

**Left at the time.** An ETag that counts two parts or more is believed, since it was made from an upload, and stores that hide their parts are common. A peer with no memory of the old time cannot see the change, and nor can `mete seal --reuse`.
A sound store whose ETags are short counters is doubted wrongly. None is known.

**Tests.** `TestAnObjectWhoseETagIsAPlaceholderIsVersionedByItsTime` and `TestAnOverwriteBehindAGatewayIsSeenBeforeTheBytesAreUsed` failed first. `TestASoundETagIsTheWholeVersion` holds the other side.
Two older mocks gave such ETags by accident (`e`, `abab...`), and now give real ones.
