# A first hash, after a change under a kept ETag, has honest peers taken for liars

**Showed.** Four honest peers under the quorum rule were stopped part-way. The file changed, kept its ETag, and was given its first hash. Every later run failed with "more than 1 peers lie", under a new seed too.
No wrong copy was called done. 0790001 fails the first such run as well. With crashes only, four of four were exact at once.

**Found by.** A developer, as kin of [renewed-hash-convicts-fleet](bug-renewed-hash-convicts-fleet.md).

**Cause.** The stopped job had no hash, so nothing shows that the file has changed, and its pieces are not [in doubt](../docs/reuse.md#pieces-in-doubt). The next job takes them as settled, and signs the old bytes.

**Left.** It is open, and no mend has been built. Such pieces could be taken as provisional, as after a renewed hash. Then a hash that is added in mid-sync would cost second readers' reads, though nothing had changed.
Give the file a new ETag, or remove every peer's unfinished state.

**Test.** `TestAFirstHashAfterAChangeUnderAKeptETagBlamesNoPeer` is expected to fail. It also shows that a new ETag helps.
