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

## The rules in detail

mete needs no flag for a bucket in another region, listings that are paged by marker, or a proxy
that rewrites `Accept-Encoding`. A cookie that is set in a redirect stays in memory, and returns only
to that origin. An object that Google stores with `Content-Encoding: gzip` is copied as stored.
A manifest that you name by its URL is unpacked if any server stores it so.

| The server | What to do |
|---|---|
| Charges a bucket's readers | `--requester-pays` |
| Wants the bucket in the host name | `--bucket-in-host` |
| Has keys such as `a//b`, or folder markers that hold data | `--skip-unusable-keys` leaves them out, with a warning |
| Refuses `HEAD`, as a presigned URL does | A tree needs `--seal`. A single file works. A process's first check of its version costs a chunk. Later ones do only if the server ignores `If-None-Match`, and an idle agent's are then outside `--max-reads` |
| Gives `Last-Modified` but no strong ETag | A manifest, `--sha256` or `--trust-mtime` |
| Has a file that is dated in the future, if it is Apache | The same. The file counts as changed once, when its date passes |
| Gives no ETag and no time, or is several servers with their own ETags | `--seal`; or, if peers only crash, a hash for every file and `--ignore-etags` |
| Redirects to a new query each time | A manifest or `--sha256` |
| Sends only the start of a range | Nothing. If it sends less than a chunk at a time, each part is billed as a chunk |
| Ignores ranges | For files of up to 8 MiB, a `--chunk-size` that holds the largest. Otherwise download the data once, and serve it with `mete vault` |
