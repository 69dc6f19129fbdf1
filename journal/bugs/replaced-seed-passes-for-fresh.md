# An agent began a job under a seed that the operator had replaced

**Showed.** The vault went down while 64 agents waited for a change to settle. Their seed grew old, 20 readers of one piece turned liar, and the operator handed out a new seed.
When the vault was back, all 44 honest agents began under the old one, warned of nothing, and switched to the forgery.

**Found by.** A tester of the core. It came with [vault-outage-ages-seed](vault-outage-ages-seed.md).

**Cause.** A look loads the seed first, and then retries through the whole outage. The seed's age is judged as of then.

**Fix.** After a look the agent loads the seed again, and looks afresh if that has changed. Any peer whose seed has grown old during an outage now warns, as one that is restarted does.

**Cost.** One more reading of the operator's files for each look, and one more listing if the seed changes during one.

**Left.** `get` reads its seed once. Stop it, and give it the new one. That is [liars-move-in-mid-night](liars-move-in-mid-night.md).

**Test.** `TestAnAgentBeginsNoJobUnderASeedThatWasReplacedWhileItLooked`, and for the warning `TestAnOutageBeforeTheFirstListingDoesNotAgeTheSeed`.
