# A misled peer is far slower than its fleet on slow links

**Showed.** In 4 of 18,151 simulated nights with misled peers, one was not done after 15 minutes. Each had round trips of four seconds, or a link of a few kB/s. We let three run on, and they finished after 16 to 18 minutes.

**Found by.** The simulator.

**Cause.** The swarm shuts a convict out, so it collects votes and pieces through the backstop. There each host sends a root for every piece, and visits run out of time until their limit has grown.

The limit grew only until the votes fitted. So each visit then asked for the endorsed list, and hung up before it came.

**First fix.** That last part of a visit has a limit of its own. With round trips of four seconds, the peer is done after 146 s where it took 655, and its fleet takes 56.

**Cost.** A liar can hold such a visit for up to twice as long.

**Tried.** To ask for the list in the first round too. It gained nothing.

**Second fix.** The peer still spent a minute on visits that timed out while the limit grew from 4 s. The limit now [starts from the swarm's round trip](thin-link-crawls.md).
Over eight seeds the peer is done after 87 to 121 s, where it took 101 to 268.

**Test.** `TestAMisledPeerKeepsUpOnSlowLinks` allows twice the fleet's time, and fails without either fix.
