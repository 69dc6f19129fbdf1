# Whom a node knows and stays for outlasts a job

**The problem.** Model testers found sixteen ways in which live nodes did not find each other, were left behind, or never exited.
Most had one cause: addresses and waits belonged to a job, and a release, a seal, a roster or a restart begins a new one.

| Rule | Where |
|---|---|
| Whom a node knows belongs to the process | `mesh.directory`, `step.Met` |
| A node with no source calls at a fixed pace, and others stay for that pace | `swarm/search.go` |
| Whom a node stays for belongs to the version | `leave.Debts` |
| A partner on another job is one whose port refuses | `leave/calls.go` |
| Only a node that can read defends a seat | `protocol/supply.go` |

## What failed

- **Telling twins by gossip.** The first draft gave a new ceiling to a node that saw a counter with its own picks rise long enough after it began.
  Late gossip of its own last run looks the same, so the ceiling rested on a clock. An answer on a connection is fresh however slow it is.
  That draft also named picks by their digest, which two nodes share once each picks all that is left.
- **A heartbeat with `Parting` as a follower's goodbye.** `Parting` without `Finished` means that the hash is wrong.
  A stalled neighbour believed that, and failed a sound job. The goodbye is now a `Want` of nothing, which dea0d410 ignores.
- **No goodbye, and two seconds for every lost link.** The seeded test left a follower behind on 3 nights of 80, each with a late seal.
  A longer stay needs the goodbye, since followers close spare links all night. With it, 160 nights of 160 passed.
- **Dropping a follower's queued messages as it exits.** One sync in eight of `TestFollowersGetTheDataAndReadNone` lost its word that it had finished, and a member stayed 31 s.
  Its links are now drained as visits are, and are read to their end after a failed write.
- **Only a round of all members after a reset.** In a large fleet two may be left, and the round takes minutes. So a node first calls back the one that it lost.
- **A minute with no whole piece as the sign of a stuck holder.** A throttled vault can be slower than that, so chunks are counted.

## What the tests found besides

- A new member waited for ever for old ones that had left. Its partners now tell it who is excused.
- On 18 of 40 quiet simulated nights with seats, some node left over two seconds after the last was done, as a rule after 30 s.
  It waited out the refusals of a node that had held a seat for a moment, and had never seen it in one. One refusal now ends that wait.
- `TestAsManyNodesReadAsThereAreSeatsAndEachZoneHasItsPart` passed by the luck of its one seed. Some zone had under two readers for 9 seeds of 40
  before these changes, 11 of 40 after them, and 5 of 12 with no evening out at all. It now holds eight nights to its limits on exits and copies,
  but only half of them to the zones' parts, which it would meet with no evening out. So `TestAZoneWithFewHoldersTakesYoungSeatsFromTheOneWithMost` checks the moves themselves.

## The cost

| In the simulator | Before | After |
|---|--:|--:|
| Drawn nights, of 2,000, on which a follower waits for data that left with the members | 34 | 23 |
| Drawn nights with seats, of 1,200, on which a node waits for what others left with | 25 | 23 |
| Time over the floor, 12 members and 200 followers: quiet; with churn (two seeds each) | 1.40; 1.12 | 1.39; 1.13 |
| A follower's handshakes on those nights | 23; 31 | 22; 35 |

The nights that remain were not traced. The draws include followers that come late.

## A disk that is wiped just after `done`

**Not mended.** Of 1,000 nights with faults aimed at the end, 39 leave such a peer without its copy. [partners.md](partners.md) has 38, and 10 for 991d55c.
On 34 of the 39 the first such peer had already exited by the rule, so its fleet saw just what it sees on a quiet night, and only a longer stay for every fleet could help.
A stay of six seconds after the last wait was tried. It left 21, and every exit then takes six seconds where one round trip is promised, so it was dropped.

The same 1,000 nights were played again later, and gave 39 again. On 33, every stranded peer had exited by the rule before it lost its disk.
On the other six, one was still running when it went down, a few seconds at most before the last exit. Those were not traced message by message.
So the 10 of 991d55c and an exit within a round trip cannot both be had. We kept the exit.

A least stay that counts from the start of the run would leave longer runs as they are. It was played on the same nights:

| No member exits before | 0 s | 10 s | 30 s | 60 s |
|---|--:|--:|--:|--:|
| Nights of 1,000 that leave a peer without its copy | 39 | 33 | 11 | 2 |

So it takes over 30 s to match 991d55c. That was not adopted. It gains only because simulated nights are short: on 36 of the 39 the last drawn fault comes within 30 s.
A real sync of minutes would gain nothing, while every small `get`, and every rerun with nothing to fetch, would take over half a minute.

## Fewer rules

We looked for rules that would replace those for [a new seal or roster](partners.md#the-rules-in-detail), and built neither of these.

- **Partners' calls name the version, and not the job.** A finished member on the old roster would then hear the rest finish, which would mend most of
  [slow-roster-holds-member](bugs/slow-roster-holds-member.md) and replace its ten minutes. But two datasets can agree in all that a listing shows, and a false word would strand a peer.
  Excuses and guests would stay too, since a new roster still brings partners that have left.
- **One ring for all rosters,** by hashing each key to a place. Most partners would then outlast a change. A new member would still have partners that have left, so excuses stay,
  and a liar could choose its place by choosing its key.

What did go is the second copy's copying and its retry with links, and the comparison of files' names by which a follower of the last release was known.
