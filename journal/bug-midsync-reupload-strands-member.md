# A repeated upload in mid-sync stranded a member

**Found by** a model tester, on sources. Release dea0d410 does not have it.

**How it showed.** On an S3 store outside AWS, a small file was uploaded again with the same bytes, and one member restarted. It
waited for the other three, which finished and stayed for it, without end.

**Cause.** The [time of writing](time-of-writing.md) is in the job's name, and nothing moved the others to the new job.

**Fix.** A `get` that meets a member whose job differs only in its files' versions lists the vault again. If only times of writing have
moved, it joins the new job as it would for a late seal, and the fleet reads those objects again. One that is done does so with a second
copy, and exits with 1 if the bytes turn out to differ. Peers on mirrored buckets pay for a few more listings, at doubling gaps.

**Kin.** The second copy goes when the run ends, so the next run bought those objects a third time (joined-upload-is-bought-again, found by a
model tester). A note beside the output now keeps the times under which its bytes were found again. A `get` that is killed before that
still loses those reads. They have [their own count](bug-reupload-passes-max-reads.md) for `--max-reads`.

**Still open** for a follower, whose word makes no member read anything again: `TestAFollowerFinishesBesideAMemberThatLingersFromBeforeAnUpload`.
A model tester found two more gaps. With no roster, a node of another job has no seat here, and so prompts no look
(reupload-strands-seated-node, `TestANodeWithNoRosterFinishesAfterARepeatedUpload`). And a finished `get` leaves if the object is uploaded once more while it serves (second-reupload-scatters-fleet, which has no Go test).

**Test.** `TestAMemberThatStartsAfterARepeatedUploadJoinsTheRest` in internal/fleettest.
