# Agents whose checksum had failed never tried again while a peer was down

**Showed.** Three agents of four failed behind a bad cache. It was mended, and none tried again.

**Found by.** An outside test of 0790001.

**Cause.** A peer that blames a hash serves until all have, or its linger ends. An agent's never does.

**Fix.** An agent's failed node stops after ten times `--patience`, and the agent waits at least as long again before its next try.

**Cost.** A peer that is later than that does not learn of the failure from this try, and waits for the next. Each try may cost a share, and the waits between them double.

**Tried.** With only the usual wait, an agent that began its next try took the bad bytes from one that was still serving its last, and failed again at once. That took up to four tries.

**Test.** `TestAgentsTryAgainThoughAPeerIsDown`, which fails on 0790001.
