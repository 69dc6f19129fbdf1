# A seal that arrives late

2027-01-05. A peer that meets another job asks the vault about the seal, and moves over with its saved pieces. This stands.

**Problem.** The seal is part of the job's name, and is now written after the upload. Peers that start before it and after it count each
other as crashed. Three and two of five waited for good (`TestALateSealDoesNotSplitTheFleet`, under `get`; agents already looked again).

| Option | Verdict |
|---|---|
| Leave the seal out of the name | The rule and the pieces differ with it, so the two groups would share nothing |
| Latecomers join the unsealed job | A liar could then talk a peer into a quorum's bill |
| Everyone polls for a seal | Requests all night, for an event that matters only once somebody has seen it |
| Ask on meeting a stranger (chosen) | The claim is not parsed or believed. It prompts one HEAD, and only a changed ETag prompts a listing |

The core reports each stranger once, so liars buy one HEAD each, at most one a second. After the first, the gaps double.

**Peers that are done move too.** Otherwise a single latecomer would be alone in its job, and wait.

**Keeping what was paid for.** Opening a job clears the last one's state. So the saved pieces are first inherited by a second output in the state
folder, and from there by the new job. That reuses the agent's code for new versions, and a crash in between leaves one of the two.
Pieces that were half read, or not yet settled, are lost.

Inherited pieces used to count as settled. Under a new seal, one that differed would have been blamed on the seal. They now
come in as provisional, and the table settles or drops each. With one bit changed under an unchanged ETag, 5 chunks of 100 were read again.

**Measured,** with 40 processes, 40 MB and a vault that gives each 100 chunks a second. The seal appeared two seconds into a quorum night, and one more peer
started. The other 39 moved within 0.13 s of each other, and ended at 311 to 339 reads, of which some 220 were spent before the seal. The latecomer read 100, its own part.

**The agent** waits 15 minutes for a seal if its last version had one. That figure is a guess at how long sealing takes. The first version waited only to avoid a quorum.
But where the seal carries the modes and links, a night without it would put a poorer tree in `current`, so it waits then too.
