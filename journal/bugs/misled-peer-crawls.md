# A misled peer is far slower than its fleet on slow links (open in part)

**Showed.** In 4 of 18,151 simulated nights with misled peers, one was not done after 15 minutes. Each had round trips of four seconds, or a link of a few kB/s. We let three run on, and they finished after 16 to 18 minutes.

**Found by.** The simulator.

**Cause.** The swarm shuts a convict out, so it collects votes and pieces through the backstop. There each host sends a root for every piece, and visits run out of time until their limit has grown.

The limit grew only until the votes fitted. So each visit then asked for the endorsed list, and hung up before it came.

**Fix, in part.** That last part of a visit has a limit of its own. With round trips of four seconds, the peer is done after 146 s where it took 655, and its fleet takes 56.

**Cost.** A liar can hold such a visit for up to twice as long.

**Tried.** To ask for the list in the first round too. It gained nothing.

**Left.** No promise is broken. The peer spends a minute on visits that time out while the limit grows from 4 s.

**Test.** `TestAMisledPeerKeepsUpOnSlowLinks` fails without the fix, as it allows four times the fleet's time. Its demand of twice that time is expected to fail.
