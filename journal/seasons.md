# The audit's seasons

**Problem.** The audit played `get`, and agents on one unchanging version. Nothing checked releases from outside, under faults.

A week's checker counts the chunks of one tree whose second half changes, and knows one output. A season has named releases that come back, parts and holds, so it has a checker of its own.
It shares the week's processes, mishaps, network and liars. Chunks are numbered by their bytes, so the audit needs to know nothing of a repository's layout but that data lies under `data/`.

The liars are started again for each move of the pointer, since they play one job. They answer every call for a loan, and then forge, trickle or fall silent.

**What the first eight seasons found.**

- An agent panicked on the delta of a pack, after it had been killed twice in mid-read. `depot.InPlace` took a saved part of a read for a list of members.
- The liars' own process panicked on a poll of another job.
- The audit's own mistake: the file that made `--prepare` fail was in only one part of the release, so the follower with the other part rightly switched.
- Followers whose region held only liars were slow to call another; see [loans](loans.md).

With the first three mended, seeds 0 to 11 passed, and with the last mended, seeds 20 to 29, 40 to 51 and 60 to 71.

**What a season does not check:** the bound on reads, which with a quarter of so small a fleet lying is nearly the whole release; `saved` events; power cuts; and fleets with no roster.
