# A follower could speak on another's link with a member

**Showed.** A hostile follower passed a victim's call on to a member, but answered the call for a lane itself. One unrequested piece there made the victim ban the member. The sync took 26 s in place of 7.

**Found by.** A model tester, on the guards.

**Cause.** A lane was dialled at the link's address, and whoever answered was taken. Nothing kept a follower from sitting in a link with a member, either.

**Fix.** A lane's handshake fails unless the link's own node answers, so the link's name is never sent to another. And a call by address that a member answers is dropped, unless the roster or `--join` gives that address. Both are in `mesh`, below the swarm and the visits alike.

**Cost.** None.

**Test.** `TestALaneIsTakenOnlyFromTheLinksOwnNode` and `TestAMemberIsReachedOnlyAtAnAddressThatTheOperatorGave`, which fail without the fix.
