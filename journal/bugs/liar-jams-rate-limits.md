# A liar that called again and again stopped a peer with a rate limit

**Showed.** With `--download-limit` or `--upload-limit`, peers gained nothing for minutes, also after the liar had gone.

**Found by.** An outside test of 0790001.

**Cause.** A link that waited for the limit held a reservation, and `rate.Limiter` refunds only its latest. Each call of a member cuts off its last link,
whose reservation then stayed as a debt. All links queued behind that.

**Fix.** One link at a time holds a reservation. The rest wait for their turn, in a queue that they can leave.

**Cost.** None measured. Liars still get a turn for each link that they hold.

**Test.** `TestLinksThatAreCutOffWhileTheyWaitLeaveNoDebt`. With 0790001's wait, three seconds' worth took 16 min 41 s of virtual time.
