# A misled peer is far slower than its fleet on slow links (open)

**Showed.** In 4 of 18,151 simulated nights with misled peers, one was not done after 15 minutes. Each had round trips of four seconds, or a link of a few kB/s. We let three run on, and they finished after 16 to 18 minutes.

**Found by.** The simulator.

**Cause.** The swarm shuts a convict out, so it collects votes and pieces through the backstop. There each host sends a root for every piece, and visits run out of time until their limit has grown.

**Left.** No promise is broken, and nothing was tried. Asking for the endorsed list before the first round of visits has ended would spare most of the votes.

**Test.** `TestAMisledPeerKeepsUpOnSlowLinks` is expected to fail.
