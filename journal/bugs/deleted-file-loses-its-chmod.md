# A file that was closed and then deleted came back open

**Found by** a model tester.

**How it showed.** A file was given mode 600, deleted ten seconds later, and had mode 644 in the next release.

**Cause.** The agent saw changes below the top only when it looked at every file.

**Fix.** Package `chmodwatch` has the kernel report each change, and notes the new access at once. The agent records it at its next look, even if the file has gone. See [the design](../access-as-a-side-effect.md).

**Test.** `TestWhatIsClosedAndSoonDeletedComesBackClosed` and `TestAChangeIsSeenUnaskedAndOutlastsItsFile`.
