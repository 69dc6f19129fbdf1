# A refusal that passed made a fresh peer take a tree to have no seal

**Showed.** The vault answered the seal's `HEAD` with 400, 401 or the like for a moment, or that and the next request with 403. The peer went on as with no seal, and so without hidden files, links and modes.

**Found by.** A tester of the vault's clients, by reading, and then the test below.

**Cause.** Vaults have many ways to say that there is no seal, and the first was believed.

**Fix.** In a tree, a refusal other than "not found" means "none" only if a like name is refused too, a page of the listing is then served, and the seal is refused once more. If the like name is not found, or the page is refused,
the seal counts as denied: the look is made three times, and then fails unless `--skip-unfit-seal` is given.

**Cost.** One page and one or two `HEAD`s more in each look at a tree whose vault refuses such names.

**Test.** `TestARefusalThatPassesDoesNotHideATreesSeal`, which fails without the fix.

**Left; no fix is possible.** A vault that serves the listing and refuses all three `HEAD`s gives the answers of one that denies every name with a dot, and such a vault gives the same answers with a seal as with none:
the rule answers before the disk is looked at, and no listing shows those names. [That was tried on nginx](../leads.md). So a new peer must treat all three alike. To refuse them would shut out every unsealed tree behind that common rule,
from which the copy is exact. It warns that the listing has gaps, and `--rule seal` refuses all three.
`TestASealThatIsHiddenCostsTheCopyNoFile` is expected to fail.

**With a manifest.** Under `--seal` the request that the cache or rule answers wrongly is never made ([manifest.md](../manifest.md); `TestWithASealTheVaultIsAskedForBytesAlone`).
