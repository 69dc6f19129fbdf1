# Some servers' ETags were not known for mtimes

**Showed.** Caddy 2.6, and Apache with `FileETag MTime`, passed the refusal of
[kept-etag-hides-change](kept-etag-hides-change.md), and peers said done with last night's bytes.

**Found by.** A tester of the vault's clients.

**Cause.** mete knew such ETags only by a list of forms.

**Fix.** An ETag also counts as one if some part of it spells the time in `Last-Modified`, in base 10, 16 or 36, from seconds to
nanoseconds. See also
[opaque-mtime-etag-passes-guard](opaque-mtime-etag-passes-guard.md).

**Cost.** None, but the refusal.

**Test.** `TestAnETagThatSpellsItsMtimeIsKnownForOne`. 0790001 misses the five that it was first run with.
