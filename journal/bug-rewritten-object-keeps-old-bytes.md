# An object that was written again under its old ETag was called done with the old bytes

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** `cp` replaced a file behind versitygw, which keeps the ETag in an extended attribute. The store showed
the new time, and `get` said done with last night's bytes.

**Cause.** A time of writing was heeded only where no sum backed the ETag. But the sum comes from the same stale record.

**Options.** Such an object looks exactly like the same bytes uploaded again, which is plain use. Only reading tells.

| Option | Outcome |
|---|---|
| Refuse whenever the time moves | Passed the outside check, and would stop every repeated upload |
| Put the time in the version | Built, and exact on one store. But mirrors have their own times, so their peers got different jobs and never finished |
| Drop the old bytes, and keep the job's name | Rejected on paper. An agent that has not noticed yet serves them back, and signatures on them stay valid |
| Every peer reads the whole object | Rejected on paper. Exact, but a repeated upload costs 800 peers 800 copies |
| Each member reads its share, and compares it with its own copy | Chosen |

**Fix.** Unless the store is AWS's own or a manifest names the bytes, `rereadRewritten` has the members of a roster read
each such object once between them. Each share is spread over 32 stretches. A peer with no place on a roster reads one
random chunk of each stretch, if it paid for some of its copy. A peer that reads other bytes twice refuses the release, since they would fail the store's
own sum anyway. The times are in a note of 8 bytes for each object. Without that, as after an upgrade, the times in the
job's record stand in. `mete seal --reuse` reads such an object again too.

**Cost.** The same bytes uploaded again cost one more copy, where they cost nothing.

**Faults of the first fix,** which a model tester found. Followers compared a sample too, though they must read no data.
And the comparisons were added to the finished job's count, so that an agent reached `--max-reads` on the second repeated
upload. Each upload now has its own ceiling.

**Still open.** A change that misses a peer's share is not seen by that peer, which says done with the old bytes while
another member fails. With no roster, nobody may see a small change. A new peer or a follower compares nothing. To close these,
peers would have to agree on a new name for the job without comparing their times, which needs a new message.

**Tests.** `TestAnObjectThatIsRewrittenUnderItsETagIsNotCalledDone`, `TestTheSameBytesUploadedAgainCostTheFleetOneCopy` and
`TestASealReusesNoHashOfARewrittenObject`, in internal/fleettest. `TestOneRewrittenChunkIsSeenByTheFleet` shows what is open.
Two tests in cmd/mete had required that a repeated upload cost nothing, one of them with other bytes. They now require exactly one comparison.
