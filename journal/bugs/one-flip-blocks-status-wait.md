# One flipped bit kept `status --wait` from succeeding

**Found by** a model tester, on the core under faults.

**How it showed.** Every agent had switched to an exact copy, and `--wait` exited with 3.

**Cause.** The peer with the bad read [is convicted](flip-convicts-honest-peer.md), and a convict's report of done
never counted.

**Fix.** It counts if it gives the digest that the other members have established. That trusts a liar no more than
before, since one that is not caught can say the same. The peer is still shown as convicted, and has no vote on the
digest.

**Cost.** A script can no longer learn of a conviction from the exit code of `--wait`.

**Test.** `TestAConvictIsDoneOnlyOnTheTermsOfAnyOtherPeer`.
