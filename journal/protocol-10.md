# One protocol at a time, and a greeting with named terms

**The problem.** A `Hello` carried the job's description in prose. Four places took that apart with regular expressions, to find a new release,
a mirror's other ETags, another `--members` or another protocol. The operator got both descriptions whole, in which a wrong `--beta` showed as `faulty=0` against `faulty=1`.
Peers of `mete/7` to `mete/9` shared jobs, so each change had to keep the old IDs.

**The design.** A greeting has terms, each a name and a value. One table in `job/terms.go` gives each term's value, its sentence, and the terms that it follows from.
The message names only causes: another `--faults` also changes the rule and the liars, but only `--faults` is named. A new flag, such as one for exact reads, is one more row.
Terms that a peer need not share, such as its speed, go beside `request` in `Job.Terms`. A receiver ignores names that it does not know.

**How other protocols are refused.** We weighed three ways.

| Way | Verdict |
|---|---|
| Put the protocol in the TLS names (ALPN) | The older end sees only a failed handshake, and blames a firewall |
| A binary list of terms after the ID | The older end cannot decode the greeting, drops the link, and says nothing |
| Keep `Hello`'s outer form, an ID and a text, for ever, and put the protocol in the ID | Chosen. Both ends name the cause. Visits have no greeting, but each request on them has the ID |

So the terms travel in that text, encoded as a URL's query. The decoder accepts only the one canonical encoding.
Status, introductions and notifications are no part of a job and carry only hints, so they still pass. That lets `mete status` list the nodes that have yet to be upgraded.

The simulator names its nights by a hash of its own, so the new ID moved none of its seeds. The unused type byte went to the last message, so no other number changed.

`Done` had carried two later facts as numbers past the end of the roster, which older peers ignored. They are now fields of their own.
One such trick is left: a host's `Heartbeat` to a visitor carries its lineage in the field for its clock. A field for that would lengthen every heartbeat of the swarm.
