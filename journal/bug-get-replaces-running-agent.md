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

**Left.** `get` takes nothing from an agent. A version that is named by way of a `versions` that is a link is not known for the agent's.
