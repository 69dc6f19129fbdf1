# Mirrors whose mtimes differ split a fleet that has checksums

**Found by** a model tester, on a public report against another downloader.

**How it showed.** Two nginx mirrors had the same bytes under different mtimes. Their readers had the same
`--checksums`, but two jobs. Each bought a share and waited.

**Cause.** A job's name covers each file's ETag, even where a hash names its bytes.

**Fix.** None; it is open. We left the ETag of a hashed file out of the name. That mended this case, and broke a
commoner one. With one peer of four on a mirror that still had the last release, at the same size, its pieces reached
the others, and they failed with "the checksum is wrong". With the ETag in the name, those three finish. Where peers may
lie, such a reader would also have signed for wrong bytes.

A mirror that is behind and one that has other mtimes give the same answers to all that is not billed. So a fleet would
have to join first and part after a mismatch, and [an earlier design that renamed a job in
mid-sync](bug-early-checksums-stick.md) caused four new bugs. For now the report of another job names the ways on:
`--seal`, or `--ignore-etags`.

We also weighed having a stalled fleet fall back to a name without ETags. It would not help a minority whose majority has
finished, liars could force it, and a lagging mirror would then fail every peer. It was not built.

**Test.** `TestMirrorsWithOtherMtimesShareAJob` in internal/fleettest is expected to fail.
`TestAMirrorThatIsBehindHoldsUpOnlyItsOwnReaders` holds any mend to the other case.
