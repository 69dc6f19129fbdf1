# One refused request for the seal left a peer in a job of its own

**Showed.** One 403 on a read of the seal, or for an agent one 404 on its HEAD, put a peer under the crash rule while the rest
used the seal. It never finished.

**Found by.** An outside test of 0790001.

**Cause.** The peer noted the seal as seen, though it had not been read, and then looked only for a change in it.

**Fix.** A `node.SealWatch` remembers what the listing was made from. While a seal is there but was not read, it tries the trailer
again: under `get` when the peer meets another job, and in an agent also by itself, with gaps that double. Only a trailer that is
sound brings on a listing.

**Cost.** A seal that is damaged for good costs two reads at each try, and an agent's tries end up at least an hour apart. A
denied one costs only requests.

**Test.** `TestAPeerThatMissedTheSealComesBackToIt`. On 0790001 the peer never takes the seal rule, in any of five cases.

**Tried.** Forgetting that the seal had been seen. A fallback page, or a seal that is denied for good, then cost a listing each
time.
