# A vault that throttles by refusing could never be listed

**Showed.** nginx allowed 20 requests a second, and refused the rest. A listing of 400 files had begun seven times after 1,207
answers, and no job had started.

**Found by.** An outside test of 0790001.

**Cause.** Each request had eight tries. Of many, some request always used them up, and all answers were then thrown away.

**Fix.** A listing's later requests are repeated, with a backoff, until they are answered or refused for good. The look logs that,
at most once in ten seconds after the first three, and an agent shows it in `mete status`. A listing that does fail keeps the
HEADs that it has.

**Cost.** None. A `get` opens its port only with its job, so until then its wait is in the log alone.

**Test.** `TestAThrottledVaultIsListedWithNoRequestAnsweredTwice`. 0790001 has no listing after 60 attempts.

**Tried.** Repeating only 429 and 503. That missed a gateway's 502, and logged nothing in an outage.
