# A seal turned a file that the vault served into a link that led nowhere

**Showed.** On nginx `genome.fa` was a link to `.store/1234`, and `.store` one to another disk. After `mete seal --from` three peers said done with only a dangling link, and its line in `--checksums` was passed over.

**Found by.** A tester of the vault's clients.

**Cause.** The first link stays inside the tree by its spelling, so the seal carried it. The second cannot be carried, and the vault does not list it.

**Fix.** Every name that the vault lists must be reachable in the copy. A link that stands in the way of that is left out of the seal, and arrives as what the vault serves for it. A seal that has such a link is unfit.

**Cost.** Such a seal must be made again.

**Test.** `TestASealCarriesNoLinkThatWouldDangleInTheCopy`, which fails without the fix.

**Tried.** Asking only whether the link itself leads somewhere. The tester then lost a file below it (`TestASealLosesNoListedFileBelowALinkToAHiddenFolder`).

**Left.** Names with a dot below a link that is not carried were not looked for: see [dropped-link-loses-hidden](dropped-link-loses-hidden.md).
