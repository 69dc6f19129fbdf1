# The fleet left an honest convict that was away for ten seconds

**Showed.** One of seven peers under the checksum rule read a flipped bit, and was convicted. It was cut off, paused or down when the others finished. They left within 10 s, and it waited for good, in six runs of six.

**Found by.** A tester of the core. It is the rest of [convict-left-behind](convict-left-behind.md).

**Cause.** One call that failed excused a convict, unless it had polled. One that is still on the fast path has not.

**Fix.** A convict that has said nothing is waited for as long as a member that has left early: ten minutes. It now finishes in all three cases.

**Cost.** With no `--linger`, `get` exits ten minutes after `done` if a convicted liar never answers. That befell 10 of 400 drawn nights, which had ended within 22 s. None of 4,000 others passed its limit.

**Left.** One that is away for longer is still left behind. So is one that has polled, and then refuses a call as it restarts. A liar that has been switched off looks the same, and to wait for it without end would keep the fleet
from exiting whenever one is caught and stopped. `--linger` lets the operator choose the time.

**Test.** `TestAConvictThatIsCutOffOrRestartingIsWaitedFor` fails without the fix. `TestAConvictThatIsCutOffForAnHourIsWaitedFor` is expected to fail.

**Since then.** Mended by [partners](../partners.md): a convict is waited for like any partner. `TestAConvictIsWaitedForLikeAnyPartner` holds that.
