# A host that came late during an upload failed every host

**Found by** a model tester, on `mete stage`.

**How it showed.** The publisher had removed the folder. The late host's round found nothing, and even the hosts that
were done failed.

**Cause.** Since the mend of [late-unmounted-host-hangs-stage](late-unmounted-host-hangs-stage.md), hosts waited
for missing data only if a read had met a change.

**Fix.** If a host that has had a job no longer finds the data, that is such a change. A host that has never found it
fails only once the others have looked.

**Test.** `TestALateHostWaitsWithTheRestForAFolderThatIsBeingReplaced`.
