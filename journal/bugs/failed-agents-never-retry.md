# Agents whose checksum had failed never tried again while a peer was down

**Showed.** Three agents of four failed behind a bad cache. It was mended, and none tried again.

**Found by.** An outside test of 0790001.

**Cause.** A peer that blames a hash serves until all have, or its linger ends. An agent's never does.

**Fix.** An agent's failed node stops after ten times `--patience`, and the agent rests as long again. A try needs the fleet to make it together, so the next
begins at a multiple of the wait, by the clock. Agents whose clocks differ by more than a try lasts may miss each other.
An agent that is slow, and finds the others gone in the midst of its second try, ends that too: it would otherwise wait in it, with the bad bytes.

**Cost.** A peer that is later than that does not learn of the failure from this try, and waits for the next. So an agent that is cut off just after a file has failed its checksum reads its share of that file again. Each try may cost a share, and the waits between them double.

**Tried.** With only the usual wait, an agent that began its next try took the bad bytes from one that was still serving its last, and failed again at once. That took up to four tries.
A rest alone was not enough either: on a starved machine the agents drifted apart, and each failed on its own.

**Test.** `TestAgentsTryAgainThoughAPeerIsDown`, which fails on 0790001, `TestAgentsThatAreOutOfStepMeetAgain`, and
`TestAnAgentEndsASecondTryThatTheOthersHaveLeft`, which fails if it stays.
