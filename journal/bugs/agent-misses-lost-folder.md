# Four ways in which an agent took the loss of its files badly

**Showed.**
- After `rm current`, or `rm -r current/*`, it stayed done.
- A version that was deleted came back open to all, though it and the one before had been private.
- A disk that was unmounted in mid-sync was filled in beneath its mount point, and the data bought twice.
- A disk that came back as another device was "away" until the next release, after which the agent ran with no lock.

**Found by.** Testers of [deleted-version-stays-done](deleted-version-stays-done.md).

**Cause.** That fix looked only at the version's folder, and only after the switch. It had two meanings of away. And permissions came from `current` alone.

**Fix.** A link that is missing twice running is put back; one that leads to another version is left. A version whose files are all gone, hidden ones apart, counts as removed.
Permissions come from the newest version that is there, if the one in use is not. The folder is away if both its lock's folder and its link are gone. A sync asks that ten times a second, and before
it switches. A folder that comes back as another is locked again.

**Cost.** Those calls of `lstat`. It also caused [unpacking-hook-rebuys](unpacking-hook-rebuys.md), whose fix narrows what counts as emptied.

**Left.** What a sync does in the tenth of a second after an unmount can still land beneath the mount point, or be taken for lost. If the user deletes the only version, its permissions go with it, as with any deleted file ([output.md](../../docs/output.md)).
An agent whose disk comes back as another device before its first switch must be restarted, as its message says.
`TestNothingIsWrittenWhereAFolderHasJustGoneAway` shows the writes beneath the mount point, and was expected to fail.

**Test.** `TestAnAgentPutsBackALinkOrAllFilesThatWereRemoved`, `TestAVersionThatIsFetchedAgainIsNoMoreOpenThanTheOneBefore`, `TestAnAgentWhoseFolderGoesAwayInMidSyncWaitsForIt` and
`TestAnAgentTakesUpItsFolderThoughThatComesBackAsAnother`. Each fails without the fix.

**Mended.** The store made every missing folder above whatever it wrote. Now it makes none at or above the state folder once a job is open; before, that came back with mode 755 and no lock.
It opens no job in an agent's folder of versions if that is missing along with its parent or its mount. One that was only deleted is still made again.
That test is now an ordinary one, beside `TestAStateFolderThatGoesInMidSyncIsNotMadeAgain` and `TestAPinnedFolderIsMadeAgainOnlyIfTheOneAboveIsThere`.
