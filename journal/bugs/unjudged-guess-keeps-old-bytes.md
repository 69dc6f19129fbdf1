# The direct rule published the last release's bytes, which it had taken on a guess

**Found by** a model tester, on the fixes to the core and the bill. Release dea0d410 does not have it.

**How it showed.** A fleet finished under a seal that was made with `--from`. A release of the same sizes began under the direct rule, with checksums, and was stopped.
The next sync had no checksums. Every peer said done with a quarter of the old bytes.

**Cause.** Such a seal's versions say nothing of the vault's, so an old file was paired with the new one by its size, for the checksum to judge.
The direct rule takes only own reads, so the file was not whole, and the verdict had to wait. Later jobs take all that a direct job holds for own reads.

**Fix.** Without a seal, the direct rule takes part of a file only if that has the same version or the same checksum.

**Tried.** Noting the file as a guess changed nothing, since own reads are exempt from such doubts.

**Cost.** A move from such a seal to the direct rule with checksums reads the peer's own part again, even of an unchanged file.

**Test.** `TestTheDirectRuleKeepsNoGuessThatItsHashNeverJudged` in internal/fleettest.
