# Under the crash rule, one member behind a stale cache fails the whole fleet (open)

**Showed.** With a SHA-256 and no seal, one member of four was served old bytes under the new ETag. Every member blamed the checksum and exited with 1. dea0d410 has it too.

**Found by.** A model tester, on the core's fixes.

**Cause.** The stale member reads its share in the second try too, and spoils the file again.

**Left.** No mend was built. Other readers for the second try would not help, as that member would still have a share. Finding it takes votes, which `--faults byzantine` has, or a seal. With either the rest finish.

**Test.** `TestOneStaleMemberFailsNoOtherUnderTheCrashRule` is expected to fail.
