# A folder of `mete vault` could not be synced if a link in it led to its sibling

**Showed.** With the URL `/v2/` and `v2/genome.fa -> ../v1/genome.fa`, each `get` failed: "the link could lead out of the output folder". On nginx it arrives as a copy.

**Found by.** A tester of the sources.

**Cause.** The vault listed as a link any that stays inside its own top, and did not know the reader's.

**Fix.** A request for a listing says in the header `Mete-Depth` how far that folder is below the reader's top. The vault follows each link that climbs higher. The reader still refuses any such link that is listed.

**Cost.** One header, which other servers ignore. The vault must be of this release too. Only listings that were refused have changed.

**Test.** `TestALinkOutOfAFolderOfOurVaultArrivesAsWhatItServes` fails without the fix.

**Second fix.** Below a link, such as `/latest/`, the vault still followed every link, so those arrived as copies. Now only a link between the reader's top and a folder counts, and `/latest/` is listed as the real folder is.
That alone made the seals of such trees stale, and those with links were refused. So a seal that does not fit is also tried on the listing with its links followed (`dataset.Flat`), and then gives the copy that it always did.

**Cost.** In a copy of such a tree with no seal, or a new one, links take the place of copies. A stale seal of a tree with links is tried twice, with no request.

**Test.** `TestALinkBelowALinkedFolderOfOurVaultStaysALink` fails without the first half, and `TestASealFromBeforeOurVaultListedItsLinksStillFits` without the second.
