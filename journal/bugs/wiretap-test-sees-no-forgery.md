# A test of the wiretap failed now and then under a seal

**Showed.** On a busy machine `TestNoForgeryIsRelayed/seal` said that the liars' own forgeries went unseen: the tap had 0 pieces from them. Every promise was kept.

**Found by.** A developer's run of CI.

**Cause.** The test's tap was wrong. A peer first asks for the pages of the seal, and shuns a liar that forges one. The tap left pages out, so it saw only the few forgeries that came later: 1 to 20 in 24 runs.

**Fix.** The tap logs pages too, and each is held to the seal's trailer. It saw 36 to 52 forgeries in each of 40 runs. The test is unchanged, and now also fails if an honest peer relays a forged page.

**Cost.** None.
