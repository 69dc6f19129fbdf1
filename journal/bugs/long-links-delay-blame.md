# Over long links a wrong checksum took most of an hour to be blamed

**Showed.** Simulator seed 128180 has a wrong checksum, 12 silent liars of 39, and round trips of six seconds. It passed its limit of 45 minutes.

**Found by.** A sweep of the simulator, before 0790001. The README had it under "Limits".

**Cause.** The level rises once k-f peers have been visited to the end, which there is nearly every honest one. A visit abroad needs a limit of 32 s. But the circle that
raised the level counted as fruitful, and halved the limit. So every other circle reached nobody abroad, and waited out each silent liar for nothing.

**Fix.** The limit does not come down below twice what it last took to reach k-f peers, nor does this ever raise it. The night now ends after 25 minutes.

**Cost.** Liars that are needed to make up k-f can keep the limit where it is. They could already, by giving nothing.

**Test.** `TestAWrongChecksumIsBlamedOverLongLinks` is a smaller night of that kind, with a limit of 25 minutes. It takes 18, and took 33 at 0790001.
`TestAWrongChecksumIsBlamedOverLongLinksInABadNight` is the first night written out, with its limit as it was. It takes over two minutes of a processor, so it runs with `-long-links`. It passes.

**Tried.** [The work that did not land](../unlanded-work.md) also had gossip judge lateness by a link's length. Here that changed nothing in the smaller night's first 15 minutes, and was left out.
The night is still slow: each doubling of the level takes a circle of visits, even those that the fast path has read past.
Seed 41100258 passed its limit for another reason: [own-reads-cut-visits-short](own-reads-cut-visits-short.md).

[A limit that starts from the swarm's round trip](thin-link-crawls.md) did not help. The marked night of eight peers takes between four and six minutes with or without it, where its test allows one.
