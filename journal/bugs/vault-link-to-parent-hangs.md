# A loop of links out of a folder of `mete vault` made `get` retry without end

**Showed.** With the URL `/v2/` and `v2/up -> ..`, `get` was still retrying a 500 after 45 seconds, and advised `--trust-cache`.

**Found by.** A tester of [vault-subfolder-link-refused](vault-subfolder-link-refused.md), whose mend caused it.

**Cause.** The vault now followed such a link until the system gave up, and answered that with 500, which may pass.

**Fix.** A folder that cannot be listed for a loop of links is answered with 403, which is final, so the reader's own test for loops names the path.
A link that leads only to itself is listed as a link, which the reader refuses.

**Cost.** The loop is walked once, some forty links deep, before it is refused. One that takes three or more links for each round is reported only as a 403; the vault's log has the cause.

**Test.** `TestALoopOfLinksOutOfAFolderOfOurVaultIsRefused` hangs without the fix.
