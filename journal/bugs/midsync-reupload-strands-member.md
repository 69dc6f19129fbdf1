# A repeated upload in mid-sync stranded a member

**Found by** a model tester, on sources. Release dea0d410 does not have it.

**How it showed.** On an S3 store outside AWS, a small file was uploaded again with the same bytes, and one member restarted. It
waited for the other three, which finished and stayed for it, without end.

**Cause.** The [time of writing](../time-of-writing.md) is in the job's name, and nothing moved the others to the new job.

**Fix.** A `get` that meets a member whose job differs only in its files' versions lists the vault again. If only times of writing have
moved, it joins the new job as it would for a late seal, and the fleet reads those objects again. One that is done does so with a second
copy, and exits with 1 if the bytes turn out to differ. Peers on mirrored buckets pay for a few more listings, at doubling gaps.

**Kin.** The second copy goes when the run ends, so the next run bought those objects a third time (joined-upload-is-bought-again, found by a
model tester). A note beside the output now keeps the times under which its bytes were found again. A `get` that is killed before that
still loses those reads. They have [their own count](reupload-passes-max-reads.md) for `--max-reads`.

**Further gaps,** found by a model tester, and mended. A follower's word prompted no look, and with no roster nobody's did (reupload-strands-seated-node).
Any node's now does. And a finished `get` left if its own read met yet another upload (second-reupload-scatters-fleet). It now moves on to that.

The first form moved any lingering node. A model tester showed that the last member then left the only job that could be finished, and
stranded a paused follower or a slow member (late-follower-strands-paused-one). So a node first calls the others, and moves only if k − f are running.

**A limit remains** if fewer are. Only a read can show that the bytes are the same, and those that are left may not read so much.
`TestALateFollowerDrawsNobodyToAJobThatTooFewCouldRead` marks that. An unfinished `get` whose own read meets an upload still stops, and says to run it again
(reupload-stops-unfinished-get; `TestAGetFinishesThoughItsOwnReadMeetsTheSameBytesUploadedAgain` is expected to fail).
With no roster that can now also befall a node that was paused while its holders moved on, which finished before this fix. A model tester saw it in both of two runs.

**Tests,** in internal/fleettest, each seen to fail without its fix: that one, `TestAMemberThatStartsAfterARepeatedUploadJoinsTheRest`,
`TestAFollowerFinishesBesideAMemberThatLingersFromBeforeAnUpload`, `TestANodeWithNoRosterFinishesAfterARepeatedUpload` and
`TestFinishedMembersStayThoughAnObjectIsUploadedYetAgain`.
