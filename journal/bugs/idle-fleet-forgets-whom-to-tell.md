# A fleet with no roster passes news only through the nodes of `--join`, after an idle hour

**Showed.** Nothing failed. An agent notified only nodes that it had heard from within an hour. A day after the last job, those are its four introductions, which go to the nodes of `--join` first. So most agents of a large fleet would learn of a release by their own poll, up to a minute later. Benchmarks miss this, since their nights are minutes apart.

**Found by.** A model, by reading the code. It was not reproduced on a fleet: one trial of 80 agents had every node in `--join`, and so did not show it.

**Cause.** `notifier.tell` used `Host.Followers`, which is meant for addresses that are passed on to others.

**Fix.** It fills its twelve calls with the nodes that it met in the last job. One false hint from any such node also silenced them all for two minutes for each member; now that lasts two minutes.

**Test.** `TestNewsAlsoGoesToTheNodesThatWereMetInTheLastJob` in internal/agent.
