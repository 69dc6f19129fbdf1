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

The sync starts `--settle` later. A change cost each agent 107 LISTs. The test first scaled the three agents' bill to 800, and failed at
$62; but 800 agents do not ask at the pace of three, so it now allows a small fleet what 100 agents may spend in all.

With a marker, three agents on MinIO and on versitygw, with 2,525 objects, were all syncing 1.6, 1.7, 1.8, 3.2, 8.7 and 10.8 s after it was written.
The two slow ones fell in the same seconds, probably a burst of load. Neither store raised a false alarm in 70 idle seconds.

Not run: 800 agents, liars in a large fleet, or AWS itself. Nudges are tested against liars in a fleet of three.

## What remains
- With no marker, each agent's listing is its own: a change costs 800 agents three listings, $0.64. Only a seal could let them share one.
- After a long upload with no marker the fleet may wait 16 minutes.
- The time to find a change grows with the tree, since the cost may not.

## The rules in detail

### Notifications

An agent that sees a change notifies twelve others. The notification names the page that differs,
and each receiver checks that page itself before it lists the tree and forwards the notification. A
peer whose notification proves false is ignored for two minutes times the size of the fleet. An idle
agent also calls one other agent each minute, so that one that missed the news catches up at no cost
to the vault.

An agent also notifies twelve of the followers that it has met. Where followers may lie, members
ignore their notifications.

An agent that is on no roster [introduces itself](status.md#the-rules-in-detail) to four nodes. Both ends then
pass on the next order of `mete sync`.

Before it waits for a change to settle, an agent asks eight members which job they began last, and
asks more while a quarter of them name the job that its own listing makes. If more members than may
lie do so, it joins at once. An agent that has yet to begin any job goes on asking while it waits, since the nodes that
have the data may be few among many that are starting. It calls eight a second at first, and half as many after each 16 rounds.

### With `--seal`

An agent with `--seal` lists nothing, and watches only the seal and any `--marker`. It checks a
local file every second. The fleet shares the polling of a URL, as in the table above.

If the vault is behind the seal, the agent reports `postponed`, keeps serving its last release, and
polls the missing files with `HEAD`. Old files of the *same* size cannot be recognised that way, and
cost a failed attempt of a few pieces. The agent then retries within `--settle` of a change in their
ETags, or otherwise after at most ten times `--every`.
[The journal](waiting-for-an-upload.md) has the measurements.

### Markers and unfinished uploads

A marker's name may start with a dot. If the vault does not list the marker, it is not part of the
copy. On nginx a cache could then hide the marker's removal, so an agent that did not see the marker
appear waits two minutes before it takes data that has no seal. A cache must not keep the marker for
longer than that, unless `mete-fresh` in the query bypasses the cache, as it does nginx's
`proxy_cache`.

While the marker is missing, nothing is listed. While a tree without a marker keeps changing, the
interval between listings doubles up to 8 minutes, so a long upload may be followed by a wait of
twice that. If the publisher forgets to remove and rewrite the marker, changes are still found and
synced.

### What a listing costs

This is what one listing costs. For a large tree, [a few nodes may list for the whole fleet](../docs/design/sources.md#each-node-lists-for-itself).

A tree is listed twice, to show that it did not change meanwhile, unless the first listing equals
the agent's last one. For a tree of over 16 folders or pages of keys, the last run's listing counts
too, if every `HEAD` shows what the listing implies. Folders and known pages are fetched many at a
time. Some files also take a `HEAD`.

| Vault | Files that take a `HEAD` | Repeated for the next listing |
|---|---|---|
| `mete vault` | None | |
| nginx | The 1,000 largest, and the largest in each of the 1,000 folders nearest the top. All files, if one of those has a hash, a redirect or an ETag other than its listing implies | Only for files that changed |
| An HTML index, or Caddy | All | Yes |
| S3 | Those over 8 MiB or uploaded in parts. Where peers may lie, the 1,000 largest with a SHA-256 | Only for files that changed |
| Any | Those that the listing hides, or that a web server redirects or gives a hash for | Yes, and each counts as a page |

A tree with hidden files and no usable seal is listed once more after those files have been
requested.

A request that fails or is refused is retried with a backoff, and the listing continues from there.
A request that gets no answer for 30 s is retried with twice the time limit.

Every `mete get` that lists pays for a first listing's `HEAD`s, and so does an agent that restarts. `mete plan` prices
all of this.

### Limits

- An agent that no notification reaches finds a new marker or seal within a minute, and any other
  change within one cycle of its pages. For 50,000 objects in a fleet of 800, a cycle takes 4½
  hours.
- If the sampled files hold no surprise, the others are taken to be as nginx lists them. If one is
  not, its read fails, and so does the sync. A `Repr-Digest` on an unsampled file alone is checked only
  if the file comes in one answer, of up to 1 MiB.
- A new seal with the old one's mtime and size shows only in its trailer. An idle agent pays to read
  that once an hour, or once in k minutes in a fleet of k > 60, and the first to find a change
  notifies the rest. `mete plan` leaves those reads out of its idle day.
- Agents on mirrors whose files have different modification times can notify only the agents on
  their own mirror.
- After a listing that fails or finds nothing new, the next is postponed for a time that doubles, up
  to an hour. `mete sync` skips that wait.
- After a failed sync, the next attempt is postponed in the same way. `mete sync` or `SIGUSR1` skips
  that wait only at the agent that receives it, and not after a failed checksum or on a disk that
  loses pieces.
