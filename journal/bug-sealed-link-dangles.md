# A seal turned a file that the vault served into a link that led nowhere

**Showed.** On nginx `genome.fa` was a link to `.store/1234`, and `.store` one to another disk. After `mete seal --from` three peers said done with only a dangling link, and its line in `--checksums` was passed over.

**Found by.** A tester of the vault's clients.

**Cause.** The first link stays inside the tree by its spelling, so the seal carried it. The second cannot be carried, and the vault does not list it.

**Fix.** A link that would lead nowhere in the copy is left out of the seal if the vault serves anything for it, and arrives as that. A seal that has such a link is unfit.

**Cost.** Such a seal must be made again.

**Test.** `TestASealCarriesNoLinkThatWouldDangleInTheCopy`, which fails without the fix.

**Left.** Names with a dot below a link that leaves the tree are not looked for. `mete seal` warns of each such link.
