# An object that was put back kept the withdrawn bytes

**Found by** a model tester, on the fix for [rewritten objects](../time-of-writing.md).

**How it showed.** A release with checksums was copied over a file behind a gateway, and withdrawn with `cp -p`. `get` then
kept the withdrawn bytes. Adding `--checksums` in mid-sync also bought every saved chunk of a rewritten object again
(late-checksums-rebuy-rewritten-object).

**Cause.** Under a manifest the record kept the oldest job's time of writing, even for bytes that were read afresh.

**Fix.** The newest job decides, and a time that has moved is recorded as one that matches none. So the first sync with a
list of checksums reads an object again if it has been uploaded since the last sync.

**Test.** `TestAnObjectThatIsPutBackWithItsOldTimeIsReadAgain` in internal/fleettest. The second case has only its outside check.
