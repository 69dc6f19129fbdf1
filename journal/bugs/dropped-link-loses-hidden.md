# A link that a seal did not carry took the hidden files behind it along

**Showed.** On nginx `latest` was a link to `.v1`, and `.v1/genome` one to another disk. The copy had a folder `latest` without `.meta`, and `get` said done.

**Found by.** A tester of the vault's clients.

**Cause.** The fix for [sealed-link-dangles](sealed-link-dangles.md) left `latest` out of the seal, so it arrived as nginx lists it. Hidden files were looked for only in the tree's real folders.

**Fix.** `mete seal --from` walks behind each link that it does not carry, and seals the files that the vault serves there, and the empty folders. `.v1/genome` is then in the copy, so `latest` stays a link.
Names that the vault lacks are left out with a warning, since a vault need not follow links. For those that it denies, see [denied-link-leaves-seal](denied-link-leaves-seal.md).

**Cost.** A hidden link to another disk now brings all that the vault serves through it into each copy, as a visible one always did. Each such file costs a `HEAD` in each look, and two when sealing.
An earlier seal lacks those files until it is made again.

**Test.** `TestHiddenFilesBehindALinkThatIsNotCarriedAreSealed` and `TestASealFollowsNoLinkInACircleNorToAPageForMissingNames`, which fail without the fix.

**Limit.** A folder that the sealer may not read, or that holds the way to itself, is not searched. `mete seal` names each.
