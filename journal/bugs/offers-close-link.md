# The offers of millions of pieces closed each new link

**Showed.** A peer with 2.2 million scattered pieces greeted a neighbour with 4.4 MB of offers, where a link may queue 4 MiB. So it cut off its own links, and was left with the backstop.
That takes a tree of so many files, or a seal with tiny pieces. One file of four million chunks has some 65,000 pieces.

**Found by.** A developer, as kin of [long-sums-close-link](long-sums-close-link.md).

**Cause.** All that a peer held was listed at once, and the core was never told how full a link is.

**Fix.** It is listed 65,536 runs at a time, one part a tick. The node says `Clogged` of each link with over 128 KiB waiting, and that one gets no part. The same goes for exports.
The protocol is as it was, and a job of up to 65,536 pieces sends just what it did.

**Cost.** Those 2.2 million pieces take three or four seconds to list, on any link.

**Test.** `TestTheOffersOfMillionsOfPiecesFitALinksQueue` and `TestALongListOfOffersWaitsForRoomAndArrivesWhole` fail without the fix.

**Tried.** On paper, a queue whose bound grows with the job. Each liar could then hold that much of a peer's memory.

**Left.** News of single pieces does not wait for room. A neighbour that falls 4 MiB behind with that is cut off as before, and its next link gets the short list.
That is the promised bound on a neighbour that does not read.
