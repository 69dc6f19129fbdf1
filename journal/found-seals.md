# Listing less under a seal that is found beside the data

Idle followers no longer list a sealed tree. Members, and any node that starts, still do. This stands.

## The problem
With `--seal`, agents list nothing. With a seal that they only find in the vault, each of 10,000 listed the tree as it started, and then a page every five minutes.
On S3 the idle pages alone are 2.88 million LISTs a day, or $14.

## Options
| Option | Verdict |
|---|---|
| A found seal names the release, as `--seal` does | Refused again, [as before](manifest.md). If the publisher adds a file and forgets to seal, a new node would report done without it, and a finished one would keep old data in silence |
| A starting follower takes the members' word that the seal is fresh | Not built. Their last check may be minutes old, so a `get` that follows an upload could end with the last release |
| **Idle followers watch only the seal and the marker** | Chosen. A stale seal stops a tree, so a changed page could only ever bring a warning. The members find that, and their notification names the page |

By `mete plan`, an idle day of 200 members and 9,800 followers falls from 2,880,000 LISTs to 57,600.
`TestIdleFollowersListNothingUnderASealBesideTheData` failed first, with a roster and with seats. It also shows that followers still report a stale seal, and take the next release.

## What remains
- Every node lists the tree when it starts, and for each new release. Only the operator can say that the seal is the release, by giving its URL as `--seal`.
- A follower that no notification reaches does not report a stale seal. It keeps the last whole release, as it would anyway.
