# Under `--seal`, a restart with the vault unmounted opened a closed file

**Showed.** A file that the vault had closed went from 600 to 644, and stayed so after the mount was back.

**Found by.** A model tester.

**Cause.** An absent entry counted as an answer, so the seal's mode applied again.

**Fix.** An absent entry keeps its last recorded mode, also in a new version, and the agent asks again at growing intervals. A vault that shows none of the sealed files has not answered, so a new copy from peers has its top closed until it does.

**Test.** `TestAFaultOfTheVaultChangesNoModeUnderASeal`.
