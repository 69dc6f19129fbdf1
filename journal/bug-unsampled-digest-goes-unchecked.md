# The digest of a file that got no `HEAD` went unchecked

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** In a large tree on nginx only a sample of the files get a `HEAD`. If none of those had a
`Repr-Digest`, another file's was ignored, and damage to it was published.

**Cause.** Sums came only from `HEAD`s.

**Fix.** An answer that holds a whole file of up to 1 MiB is held to the SHA-256 in its own headers. A file that is read
in several pieces is still not checked, since a hash that only its readers know cannot be part of the job. The sample
has the largest files.

We weighed three ways to mend the rest, and built none.

| Option | Why not |
|---|---|
| A `HEAD` for every file of several pieces | Every peer of every nginx tree would pay, up to 40,000 requests for 40 GB. It would also miss a digest that only `GET` shows |
| A reader that sees such a digest adds it to its job | Only some peers read that file, so the fleet would split |
| A reader that sees one stops | That refuses a sound server, which dea0d410 copies |

**Test.** `TestADigestThatOnlyAReadShowsIsChecked` in internal/source/web.
`TestADigestThatOnlyReadsShowChecksAFileOfSeveralPieces` is expected to fail.
