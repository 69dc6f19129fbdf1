# A chmod just before a switch was lost

**Showed.** The operator closed one file every 5 ms during a switch. Those that were closed in the last 50 to 200 ms before `current` moved were open for good in the new version.

**Found by.** A model tester.

**Cause.** The agent looked at the version in use, made several durable writes, and then moved the link. It never looked at the old version again.

**Fix.** If the kernel has reported a change to the old version since the first look began, the agent looks once more after it has moved the link, and before it notes the move.

**Cost.** Only a switch that meets a change pays for the second look. The file is open in the new version until that look has ended.

**Test.** `TestAChmodJustBeforeTheLinkMovesHoldsInTheNextVersion`.
