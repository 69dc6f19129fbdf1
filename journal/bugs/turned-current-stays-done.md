# An agent was shown as done while its `current` led elsewhere

**Showed.** `ln -sfn` pointed `current` at last night's version, or at nothing. A restore from backup under the running agent did the same. Users read that, and `mete status` said done with tonight's digest.

**Found by.** A lead from a tester, and then on real processes.

**Cause.** The agent looked only whether the link was there.

**Fix.** It also looks where that leads. If that is elsewhere twice running, it says `failed`, and is shown so until the link is pointed back or removed. It serves on.
It does not put the link back by itself, since that would undo a rollback within seconds.

**Cost.** One `readlink` in five seconds. A fleet that is rolled back by hand raises the alert for failed peers.

**Test.** `TestAnAgentWhoseLinkIsPointedElsewhereIsNotShownAsDone` fails without the fix.
