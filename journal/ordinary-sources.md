# Sources that curl or rclone can copy

**Problem.** The outside checks had 21 ordinary sources that mete refused, often blaming the
credentials. [Paths](path-sources.md) and [HTML indexes](html-indexes.md) have their own entries.

## When a hash names the bytes

The plain rule would be that a file with a hash has that hash for its version. It was not built.
Every stored copy knows its files by object and ETag, so to add or drop a hash, or to upgrade, would
buy saved chunks again. And with no pin, a change in mid-sync gives honest readers different bytes,
for which they would be convicted. So each case keeps as much of a pin as the server allows.

| Server | Version | Needs |
|---|---|---|
| No ETag, but a time | That time, checked on each read | What any mtime needs |
| Two `HEAD`s are redirected to one path and ETag, with different queries | The ETag; the query is dropped | A hash |
| ETags differ between servers | None, under `--ignore-etags` | A hash, and `--faults crash` |

The last is a flag because one peer cannot tell it from a real change, and all must agree on the job.

## No HEAD, and no ranges

A single file that refuses `HEAD` is asked for its first byte. That chunk is counted, though at the
start of a job only after it is read, since the account is named after the answer. A tree is not
asked so: every peer would pay a chunk for each file, which breaks the bound on reads.

Without ranges, a chunk as large as the file already makes one peer read it for all, with an exact
count. The refusal now says so. Files over 8 MiB would need a read that spans pieces; that is not
built.

## S3

- A refusal that names another region is asked again once, and the region is kept only if that
  helps. The answer supplies a name of letters, digits and hyphens, never a host.
- The bucket in the host name is a flag. To try it unasked would send signed requests to a name that
  the operator never gave.
- An archived object is reported when it is read. To refuse it in the listing would spare the other
  reads, but would stop every peer that already holds the file.
- Keys that are no paths are left out under a flag, not renamed: a file's name is its key in seals
  and in reuse.
- Only `X-Goog-Stored-Content-Encoding` makes mete accept gzip. A store that unpacks objects with no
  such header cannot be told from one that compresses on the way, and is still refused.

All of these were tested against mocks, written from public bug reports.

## Cookies

Only a redirect's cookies are kept, each for its own origin. A full jar would also keep a balancer's
cookie, and could tie an agent to a server with an old release.
