# An agent that had run out of file descriptors said that its disk was away

**Found by** the check of the promises, in its fleets 514244139 and 516260047. It is open.

**How it showed.** An agent with no copy yet ran out of descriptors for a few seconds. Afterwards it said that its folder was away, as if unmounted.
In the second fleet it was still not done three minutes later. Release dea0d410 once said the same, but went on.

**Cause.** It has not been traced. No fix was tried, and there is no test yet.
