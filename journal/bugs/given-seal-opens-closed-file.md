# Under `--seal`, a file that had been closed since sealing arrived open

**Found by** a model tester.

**How it showed.** A file of mode 600 at a path or at `mete vault` arrived with mode 644.

**Cause.** The look at the vault before publishing covered only folders, and a silent vault left the seal's modes standing.

**Fix.** `source.CurrentModes` covers files too. While the vault is silent, a new copy has its top closed, and one that is in place keeps its last modes. See [the design](../access-as-a-side-effect.md).

**Test.** `TestAFileThatIsClosedAfterSealingArrivesClosed` and `TestACopyUnderASealStaysClosedUntilTheVaultGivesItsModes`.
