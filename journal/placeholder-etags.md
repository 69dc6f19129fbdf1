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

**Left.** A constant that looks random is not seen on a single file, or in a tree whose files have one size. That vault breaks the assumption that new bytes get a new ETag.
A sound store whose ETags are short counters is doubted wrongly. None is known.

**Tests.** `TestAnObjectWhoseETagIsAPlaceholderIsVersionedByItsTime` and `TestAnOverwriteBehindAGatewayIsSeenBeforeTheBytesAreUsed` failed first. `TestASoundETagIsTheWholeVersion` holds the other side.
Two older mocks gave such ETags by accident (`e`, `abab...`), and now give real ones.
