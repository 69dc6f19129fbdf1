# `get` and an agent did not know of each other on one path

**Showed.** `get --delete-foreign` on a running agent's folder deleted `current` and every version. With no flag, `get` on one of those versions put another dataset behind `current`. The agent went on saying done.
An agent on the output of a `get` bought everything again, also while that ran. And after a `get` had been refused there, `mete verify` failed the agent's sound copy for good.

**Found by.** Reading the code, and a tester of what operators do.

**Cause.** The lock and the record of `get` lie beside its output, and an agent's inside its folder. Neither looked for the other's, and `mete verify` took any state folder for that of a `get`.

**Fix.** Each takes its own lock, and then tries the other's. An agent that has no finished version takes what it can from a finished copy of `get` in its folder, and warns that those files will go stale.
`mete verify` and `mete plan` look for an agent's link first.

**Cost.** None.

**Test.** The first four in `cmd/mete/one_path_test.go`. Each fails without the fix.

**Tried.** Taking the other's lock to try it, which root could not do with another user's agent. That first fix also opened the private folders of the copy that it reused. A tester found both.

**Later.** An agent also takes what an unfinished `get` had saved, and the copy before that, with its count of reads (`TestAnAgentBuysNothingThatAnUnfinishedGetHadSaved`, which fails without).
Unless the disk can clone, that takes room for a second copy.

**Second fix.** Where `versions` was a link, `get` still put another dataset behind `current`, as nothing leads from such a version back to its agent. It now refuses any output that has a version's name,
so also that of an agent that is stopped. `TestGetLeavesAnAgentsVersionAloneWhereverItLies` fails without that.

**Left.** `get` takes nothing from an agent. That breaks no promise: an agent's versions are other outputs than the one that `get` is given.
