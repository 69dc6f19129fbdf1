# An agent published bytes that another user had planted beside its folder

**Showed.** In a folder that all may write to, another user left the state of an unfinished `get`, with forged bytes, as `.ref.mete`. With no hash or seal, a new agent at `ref` reused it and switched.

**Found by.** A tester of [get-replaces-running-agent](get-replaces-running-agent.md), whose mend caused it.

**Cause.** A state folder's owner is checked when it is locked, and the agent only reads that of `get`.

**Fix.** The agent takes data from it only if it is a folder of its own user's, and no link.

**Cost.** What another user's `get` saved is bought again, also by root.

**Left.** State of its own user's stops a new agent, as it would `get`, if its data cannot be read, or came from another host with only a time and a size to go by. That is meant: an error is not an absence, and to go on would buy those chunks again. The error names the path or the flag, and removing that state is another way on.
It breaks no promise, as nothing is lost, and the agent goes on once the cause is gone.

**Test.** `TestAnAgentTakesNothingFromStateThatIsNotItsUsers` fails without the fix, in its case of another user, which needs root.
