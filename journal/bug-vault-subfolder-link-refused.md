# A folder of `mete vault` could not be synced if a link in it led to its sibling

**Showed.** With the URL `/v2/` and `v2/genome.fa -> ../v1/genome.fa`, each `get` failed: "the link could lead out of the output folder". On nginx it arrives as a copy.

**Found by.** A tester of the sources.

**Cause.** The vault listed as a link any that stays inside its own top, and did not know the reader's.

**Fix.** A request for a listing says in the header `Mete-Depth` how far that folder is below the reader's top. The vault follows each link that climbs higher. The reader still refuses any such link that is listed.

**Cost.** One header, which other servers ignore. The vault must be of this release too. Only listings that were refused have changed.

**Left.** Below a link, such as `/latest/`, the vault still follows every link, so those arrive as exact copies of what it serves. To list them as links would change datasets that sync today, and make their seals stale.
`TestALinkBelowALinkedFolderOfOurVaultStaysALink` is expected to fail.

**Test.** `TestALinkOutOfAFolderOfOurVaultArrivesAsWhatItServes` fails without the fix.
