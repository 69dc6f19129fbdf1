# A growing file kept `mete vault --digest` from listing its folder

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** A large file was being written beside the selected ones. A `get` that excluded it ran into `--timeout`.

**Cause.** The vault hashes every file of a folder that it lists, and failed the listing if one changed meanwhile.

**Fix.** Such a file is listed without a hash. That version is gone already, so nobody can read it.

**Kin.** At first a `HEAD` left the hash out too, so agents that relied on it exited (digest-of-growing-file-ends-agent, found by a model
tester). `TestAFileIsNeverDescribedWithoutItsDigest` shows that.

**Test.** `TestAFileThatChangesWhileItIsHashedFailsNoListing` in internal/vault.
