# A seal that the vault denied took hidden files and links out of the copy

**Showed.** A rule against names with a dot also denies `.mete.seal`. `get` then deleted the hidden files, made copies of the
links, and said done.

**Found by.** A tester of the vault's clients.

**Cause.** A refused seal counts as none, since S3 and signed URLs have no other way to say that there is none.

**Fix.** If no seal can be read, and the trailer that was last kept for this tree had hidden files, links or modes, the seal must
be plainly not found. Otherwise the look is made three times, and then fails with the way out (`checkSealGone`).

**Cost.** Up to two more listings in that case. One more `HEAD` wherever a tree's seal is refused with 403.

**Kin.** A peer on its first night has no such trailer, and said done without the hidden files. It now asks for a like name that cannot exist.
If that is not found, the seal is there and denied, and the run fails unless `--skip-unfit-seal` is given (`TestAFreshPeerThatIsDeniedTheSealDoesNotSayDone`, which fails
without that). If both are denied, nothing can tell that vault from one with no seal, and the peer goes on with the usual warning that the listing has gaps.
The rest is in [damaged-seal-drops-hidden](damaged-seal-drops-hidden.md).

**Test.** `TestADeniedSealTakesNoLinkFromTheCopy`, in which 0790001 loses the link, and the second half of
`TestAHiddenFileThatIsDeniedStaysInTheCopy`.
