# A late seal made `get` replace a tree that it had called done

**Showed.** Three peers were done when a seal was published and a fourth started. An analysis that had its copy open found the folder empty. A peer
with a user's file in its copy exited with 1.

**Found by.** An outside test of 0790001.

**Cause.** Peers that are done join the sealed job, since the latecomers need them, and that job was run on the same output.

**Fix.** After `done` no job is opened at the output. Later ones work on a second copy in the state folder (`fetch/second.go`). Their errors are not the output's,
with two exceptions, which give status 1: the seal describes other content, or the output has been damaged. The seal's table, the farewells and the count of reads
outlast the second copy in a note, which the next run of that job takes up.

**Cost.** Room and time for a second copy, where the disk cannot clone. Without that room the peer warns and exits, and counts as crashed to the latecomers. The output gets the seal's
modes and links only in the next run. If the seal shows other bytes, those that were fetched for the second copy are not kept.

**Tried.** Hard links to the output made it read-only. A first version threw the farewells away with the second copy, so a peer that was run again alone never left. It also exited
with 0 if it was stopped after the seal had refuted its bytes, and before it had others.

**Test.** `TestALateSealLeavesAFinishedCopyAlone` and `TestALateSealThatShowsOtherBytesFailsAFinishedCopy` fail on 0790001. The second, and
`TestAPeerThatServedALateSealLeavesWhenRunAgainAlone`, fail on that first version. Also `TestALateSealDoesNotCallADamagedCopyDone`, which fails on 0790001.
