# A long list of sums closed every link that asked for it

**Showed.** In a tree of very many files, a peer that the vault hid the weak sums from could never hear them, and so kept no link to a peer that saw them.
With 300,000 files, two real peers had a quarter of the copy after 420 s. With the fix both were done and had left after 322 s, on a less busy machine. 80,000 files had worked on loopback.

**Found by.** A reading of [the fix that brought `Sums`](unchecked-peer-keeps-flip.md).

**Cause.** The asker closed the link at 16 MiB. And from 4 MiB on, some 70,000 files, the teller could take its own answer for that of a neighbour that does not read.

**Fix.** The teller frames its answer once, and all links send from that, in order and outside their queues' bounds (`SendShared`). The asker parses it as it comes, keeps only
what is new, and counts each part as a sign of life. What goes over the wire is the same.

We went through the other messages. Their senders cut each list to a limit that fits a frame. Only a `Poll` grows with the job, and for the very largest it passed
its own link's queue by a few bytes. That queue now has room for it.

**Cost.** None that we know of.

**Test.** `TestAListOfSumsOfAnyLengthArrivesAheadOfThePieces` and `TestAPollAboutTheLargestJobIsDelivered` fail without the fix. `TestTheLongestOfEachMessageFitsAFrame` holds the rest.

**Left.** The whole list is sent on each new link for as long as two peers' sums differ. [offers-close-link](offers-close-link.md) was its kin.
That costs only bytes on the link, and breaks no promise.
