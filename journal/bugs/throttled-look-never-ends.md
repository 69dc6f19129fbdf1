# Behind a throttle with no burst, a look never ended

**Showed.** nginx had `limit_req` at five requests a second, with no burst. `get` of any tree with no seal said for ever that the vault did not answer. 0790001 took two seconds.
So it was for an empty file, a web page, and a tree whose hidden names are denied. An agent with `--marker` waited for ever in 0790001 too.

**Found by.** A tester of the connectors. Several mends had each added a second request to some step, and so caused it.

**Cause.** Such a throttle refuses any request that comes right after another. The step was then begun again, so its first request was always answered, and its second never.

**Fix.** A step's later request goes through `source.FollowUp`, which repeats it while it gets 429 or 503, for a little over a minute. nginx can want no longer gap.
Then the step fails as before, so nothing waits without end that did not. A read that got 412 cannot wait so, and leaves a note for its next attempt instead.

**Kin.** Two checks took a throttle for a reason to give up: whether a server [gives one page for every name](fallback-page-replaces-file.md), and whether a single file's folder is listed. So one 429 let a maintenance page replace a copy (throttled-probe-takes-page, which that tester saw too).

**Cost.** Where only a later request gets 429 or 503, and always does, the step takes that minute. An agent then heeds an order so much later.

**Test.** `TestAVaultThatNeverAnswersTwoRequestsInARowIsSynced`, `TestAnAgentFindsItsMarkerOnAVaultThatNeverAnswersTwoRequestsInARow`, `TestAThrottleLetsNoMaintenancePageThrough` and `TestAStepOfSeveralRequestsOutlastsAThrottle` fail without the fix.

That request for the seal was at first repeated without end. On a server that always fails a file's query, an agent that looked before the seal was published then never saw it come (found by a tester of the fix).
Now the step is begun again after that minute (`TestALookThatWaitsPastCachesSeesTheSealCome`).

**Other throttles.** One may hang up, refuse by another status, or ask for a wait of over a minute. So each later request that its step cannot do without goes through `Insist`, which repeats it on any failure.
Only optional probes keep `FollowUp`, since a sound server may always hang up on those. `TestAStepOutlastsAThrottleThatRefusesWithAnotherStatus` is now an ordinary test.
