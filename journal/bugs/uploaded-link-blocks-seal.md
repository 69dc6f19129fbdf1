# On Google and Azure, a link that was uploaded as a copy blocked `mete seal --from`

**Showed.** The command said that the link led to other files, though both objects had one MD5.

**Found by.** A model tester.

**Cause.** Two objects counted as the same only by their version or a trusted hash.

**Fix.** Any sum that the vault gives for both will do, since only accident is to be ruled out. Nodes apply the same rule when they fit the seal. Where the vault gives no sum, the link is still refused, and `--copy-unsafe-links` seals it as a copy.

**Test.** `TestALinkThatWasUploadedAsACopyLeadsToItsFile`.
