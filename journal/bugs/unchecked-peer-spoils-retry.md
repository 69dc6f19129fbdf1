# A peer that could not see a file's sum spoilt the second try

**Showed.** Eight peers under the crash rule, one flipped bit, and one peer whose host hid the CRC. Up to all seven of the others failed,
and blamed the sum.

**Found by.** An outside test of 0790001.

**Cause.** A file with no known sum counted as matched, so that peer vouched for the damaged piece, and those in their second try took its
word.

**Fix.** A peer vouches only once a known sum has matched, or in its own second try. One that sees no sum says so when it is asked for a
vouch, and the gate no longer waits for it to deliver.

**Cost.** In a second try the peers that see the sum read the part of those that do not.

**Test.** `TestPeersThatSeeNoSumDoNotSpoilTheSecondTry`, with 1, 4 and 7 such peers of 8. It fails on 0790001.

**Tried.** Only withholding the vouch. With more than f such peers the others then waited for good.

That left the peer with the damaged byte: see [unchecked-peer-keeps-flip](unchecked-peer-keeps-flip.md). Now only one under `--skip-weak-checksums` stays unchecked.
