# A marker that is a link to nothing is not seen

**Found by** a model tester, on sources and releases. Release dea0d410 does not have it.

**How it shows.** The publisher of a folder runs `ln -s release-42 READY`, where the link's text only names the release.
`get --marker READY` says that the tree lacks its marker.

**Cause.** `findMarker` looks only for what the link leads to, since that may still be on its way.

**A stated limit.** A link that names a release looks just like one whose target is not uploaded yet, and to accept the second
would publish half an upload. The error and the upgrade notes say that the link must lead to something. A plain file works.

We weighed counting a dangling link that is the newest thing in its tree. But `rsync` makes `READY -> sub/DONE` before it sends
what is in `sub/`, and if it pauses there, the tree is just what a finished `ln -s` leaves. The manual of dea0d410 calls a marker
a file, and shows no link that dangles.

**Test.** `TestALinkToNothingIsNoMarker` in internal/fleettest.
