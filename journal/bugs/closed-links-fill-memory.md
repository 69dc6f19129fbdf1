# One liar could make a peer keep thousands of closed links

**Showed.** Among 10,000 peers, a liar with one connection at a time took a peer from 29 MiB to 384. Each call offered one series of notes, and hung up when asked for it.

**Found by.** An outside test of 0790001.

**Cause.** The reservation for that series kept the whole link, which has six bytes for each member. So did an answer to a `Compare` that waited for the disk,
and its pace was for each link, so each call could queue another. A neighbour's `Opening`s could pile up before a stalled disk too.

**Fix.** A link's reservations end with it. The pace of `Compare` is for each member, and what waits for the disk holds only the link's number.
Each member has one `Opening` waiting at most; another is dropped, and asked for again.

**Cost.** A pass over the series when a link closes.

**Test.** `TestALinkThatClosesWhileANoteIsAskedOfItIsFreed`, `TestCallingAgainQueuesNoMoreOpeningsAndKeepsNoLink` and
`TestANeighboursOpeningsDoNotPileUpBeforeAStalledDisk` failed on 0790001.
