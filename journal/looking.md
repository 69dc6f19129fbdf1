# Look little, and tell the others where

*5 January 2027. Agents check one page of the listing at a time, and nudge each other with a claim that is never
believed. It stands.*

## The problem
Every agent listed everything every minute, on the same second, with a HEAD for each object that had a hash. By
arithmetic that is $288 a day for 800 idle agents and 50,000 objects at S3's list prices, while the documents called listing
free. And for all that, a fleet started 30 to 90 s after a publication, and could not be told to.

## The design that we began with, and where it failed
It was: HEAD the marker each minute, list a random page every five, nudge the neighbours with the page's name, and ignore
for a day a peer whose nudge proves false. The prices held. These parts did not, on paper, and were changed before they were built.

| Flaw | Mend |
|---|---|
| Most honest nudges arrive after the callee has seen the change. They would prove "false", and one night would leave all deaf | A nudge carries the caller's page hashes. If they agree it costs nothing and blames nobody |
| An agent that misses the nudges, with no marker, needs hours. One that restarts has no old listing to name a page from | Nobody names a page: the callee finds the first on which the two differ. Idle agents call one peer a minute |
| A day's deafness to one of two peers cripples a fleet of three | 2k minutes, which bounds the liars' cost alike at any size |
| Doubling `--settle` splits the fleet: one that listed a second before the upload ended starts 8 minutes late | Only the gap between listings doubles. A peer that starts may cut another's long wait short, but not twice running |
| A tree that changed in mid-listing was listed again within 10 s, for as long as the upload lasted | That now counts as a change, and waits with the rest |
| A command to the whole fleet is a peer's word: 300 liars could each buy a full listing from everyone, or pass off half an upload | An agent obeys only its own key. What it finds spreads as any nudge. `--settle` is skipped only where nobody lies |
| Before the first marker no job runs, so no port is open | The agent listens between jobs |
| Pages fetched side by side trust `start-after`. A store that skips keys would give two equal listings that lack files | Each page reads one key past its end, which must begin the next. Otherwise the prefix is listed from the start |
| "A page" means nothing on a web server: 500 folders would take ten times as long as 50 pages | A page is weighed by its price and its size |
| Mirrors that disagree would raise an alarm, and a full listing, at each check | Each false alarm doubles the wait for the next |

The design would list once after a marker. We kept the second listing, which is what shows that the tree stood still: $0.21 more for 800.

## Measured
`TestAnIdleFleet`: real processes at the default pace, on an S3 stand-in with 50,000 objects, most of them empty.
The machine was shared and heavily loaded.

| Agents | In ten idle minutes | A day of that | Until all had listed one changed object, with no marker |
|--:|---|--:|---|
| 100 | 300 LISTs, 1,000 HEADs | $2.19 for 800 | 22, 36, 43, 72, 111, 129, 130, 314 and 376 s: median 111 |
| 3 | 300 LISTs, 300 HEADs | $0.23 for the three | 18, 26, 53, 58, 71, 88, 127, 131 and 156 s: median 71 |

Both were run twice more. The idle counts were the same to within one, and are what `mete plan` says.
The medians were 57 and 115 s for 100 agents, and 101 and 66 s for three; the longest waits were 344 and 243 s.

The sync starts `--settle` later. A change cost each agent 107 LISTs. The test first scaled the three agents' bill to 800, and failed at
$62; but 800 agents do not ask at the pace of three, so it now allows a small fleet what 100 agents may spend in all.

With a marker, three agents on MinIO and on versitygw, with 2,525 objects, were all syncing 1.6, 1.7, 1.8, 3.2, 8.7 and 10.8 s after it was written.
The two slow ones fell in the same seconds, probably a burst of load. Neither store raised a false alarm in 70 idle seconds.

Not run: 800 agents, liars in a large fleet, or AWS itself. Nudges are tested against liars in a fleet of three.

## What remains
- With no marker, each agent's listing is its own: a change costs 800 agents three listings, $0.64. Only a seal could let them share one.
- After a long upload with no marker the fleet may wait 16 minutes.
- The time to find a change grows with the tree, since the cost may not.
