# A host that listed the vault late, during an upload, failed for good

**Found by** a model tester, on `mete stage`.

**How it showed.** Two hosts had begun when the marker was removed. The third reached the vault only then, and failed,
while the others moved to the new release.

**Cause.** Hosts waited for a missing marker in every round but the first. For the same reason, a late host whose own mount
lacked the marker waited without end.

**Fix.** A missing marker, an unfit seal and missing data now take one path. The host reports that it finds no release, and
the others look once more, under the same seed and roster. If they find none either, all wait for the upload. Otherwise that host fails.

**Cost.** A host that lacks the source interrupts the others once.

**Kin.** Once the data had changed in a run, a missing marker was waited for without end, even if the other hosts had found it (markerless-host-holds-stage).
They may have looked between two uploads. So after 15 minutes all look again as in a first round, and the path above decides. A host that has had the marker in this run
first uses up the run's tries, at 15 minutes each. `TestAHostThatAloneLacksTheMarkerAfterAReleaseFails` plays that to the coordinator, and failed before. It was not tried with real hosts.

**Test.** `TestAHostThatListsLateFailsOnlyIfTheOthersStillFindTheRelease`, `TestALateHostWhoseMountPointLacksTheMarkerFails`.
