# `get` exited with 0 though a late seal showed its copy to be incomplete

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** A seal came after a `get` had said done. The peer saw that the release had links and executable files
that its copy lacked, and exited with 0.

**Cause.** Only the digest was compared, which covers names and bytes.

**Fix.** Links, folders and the rights to read and run are compared too. The peer still serves the latecomers, and then
exits with 1.

**Test.** `TestALateSealFailsACopyThatLacksItsModesOrLinks` in internal/fleettest.
