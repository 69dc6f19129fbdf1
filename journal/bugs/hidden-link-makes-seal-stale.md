# A checksum for a hidden link to another disk made every seal stale

**Showed.** On nginx `.index` was a link to another disk, and had a line in `--checksums`. Every `get` said to seal again, which could not help.

**Found by.** A tester of the vault's clients.

**Cause.** The seal left the link out. The peer added the file for its checksum, and so had a tree that was not the sealed one.

**Fix.** That of [dropped-link-loses-hidden](dropped-link-loses-hidden.md): the seal names what the vault serves for the link.

**Cost.** See there. Such a tree must be sealed once more.

**Test.** `TestAChecksumForAHiddenLinkToAnotherDiskMakesNoSealStale`, which fails without the fix.
