# The direct rule bought sealed files again when their versions changed

**Showed.** All 1,500 chunks of an unchanged file were bought again when the piece size stepped, or on the first night with a seal. An earlier report called this direct-rule-rebuys-sealed-files.

**Found by.** A model tester, on the core.

**Cause.** Only the seal rule looked past a file's version.

**Fix.** The direct rule pairs such files too, and renamed ones. The importer holds each piece to the table before it records that. At first the node did so later, which left unchecked pieces on record after a kill.

**Cost.** The table stays in memory in the seal's own form too.

**Test.** `TestFilesAreFoundByTheirContent` and `TestTheDirectRuleRecordsNoGuessThatItsSealRefutes`.
