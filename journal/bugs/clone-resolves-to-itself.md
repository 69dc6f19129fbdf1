# A clone whose roster name led to itself spoke for its paused original

**Showed.** The roster had host names, and the clone's `/etc/hosts` mapped its own to 127.0.1.1, as Debian's does. The fleet took its word and left, and the original had no copy.

**Found by.** A tester of [clone-strands-original](clone-strands-original.md).

**Cause.** A process that nobody had called tried its own roster address, and resolved that on its own machine. So it reached itself.

**Fix.** It no longer calls itself. It asks the member that it is about to call to try the address, by a connection with the purpose `mete-twin`. If that reaches this very process, it is the right one.
Otherwise the member answers with one byte: the port refuses, something there has the key or picks up and stays silent for 3 s, or there is no sign. These count as they did, except that no sign
clears it only with that member, which may be cut off from the original, until eight have said so.

Liars gain nothing. One could already clear a clone, by calling it, and hold the fleet, by keeping its own word back.

**Cost.** A new purpose, and two connections for one, only for a peer that nobody has called. A member of an earlier build does not know it, and is called unasked, so it has no guard against a clone of this build.
A clone that finds the fleet gone now leaves, though its original runs.

**Not built.** Taking a loopback answer for no proof. That would hold the fleet for every sound Debian machine that nobody can call.

**Test.** `TestACloneWhoseNameResolvesToItselfDoesNotCallTheRoll` fails without the fix. `TestOneMemberThatCannotReachTheOriginalDoesNotSpeakForAll`, `TestAPeerThatNobodyHasCalledHearsOfRefusals`
and `TestAMemberThatCannotLookForATwinIsCalledAllTheSame` cover the rest.
