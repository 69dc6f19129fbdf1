# A stale list tied old bytes to the vault's present version

**Found by** a model tester, in three forms, of which each ended in `done` with a wrong copy. e4c7020e has them too.

| Form | How it showed |
|---|---|
| newcomer-keeps-rewritten-object | An object was overwritten behind a gateway, and kept its ETag. A node joined under last night's list, and recorded its peers' bytes under the new time. Once the list was dropped it kept them, and handed them on. |
| stopped-run-hides-rewritten-object | An unfinished run listed the new time, so the next run with the old list saw no move, and recorded the old bytes under that time. |
| other-hosts-pieces-outlast-list | A node served one host's pieces in a job with another host's list. Its peers recorded them as the second host's, and blended the two once the list was dropped. |

The mend showed two more forms. In one the newcomer's peers were still running, and had never seen the new time. In the other a stale seal lay beside the data.

**Cause.** A trusted hash lets a job use bytes of another time or host, since it will judge them. But `Judge.TiesToVersion` used the same lenient comparison.
So such bytes did not count as named by the hash alone, and no mark went to the peers. A finished copy that served as it stood was never marked at all.

**Fix.** Bytes tie to a version only if they were saved under that very version, as a job with no manifest would compare it.

- `TiesToVersion` asks for the same host and the same time of writing, with no help from the hash. The audit of a finished copy marks the job as an import does, and a journal is judged again when a time moves.
- Under a list the times are no part of the job's name, so each peer sends a hash of them, for each of the 32 words of the marks. A peer that has listed other times marks that word. This is a new kind of mark in `mete/11`.
- A list's job now records the real times. Only a seal's job still records a time that matches none, and it does so for every object if the listed times lack the hash that the seal has for them.

**Cost.** A fleet that drops a true list still buys nothing, unless an object was uploaded again between two peers' listings, or [a member states false times](liars-times-rebuy-dataset.md). A 32nd of the files are then marked with each such object, and of those each node keeps only its own reads.
A fleet that drops a seal reads the dataset again if some object was ever written again under its seal, or if the bucket is a copy with other times. A link carries at most 32 more small messages, and none at AWS.

**Tried first.** Suspecting only the objects that are newer than the seal's own file is cheaper, but a stale seal that was uploaded after the overwrite still gave a wrong copy.
Reading the seal's times would be exact, but its listing would have to travel to nodes that list for themselves.

**Tests.** `TestAListTiesNoBytesToAnotherTimeOrHost` in internal/replica, and `TestANewcomerKeepsOnlyWhatWasReadUnderItsTime` in internal/fleettest.
