# Followers

## The problem

Every node had to be on a roster, and each change to the roster was a new job. An autoscaled fleet of
10,000 cannot work that way. [The design page](../docs/design/followers.md) has the rules that came
of this entry. A prototype outside the simulator had shown that a few members can feed any number of
nodes that nobody lists. It had not been run with the checkers, the checksum rule, restarts or zones
without members.

## Zero liars

With `--liars 0` the core used to run the crash rule, which would have let any follower forge. There
were two ways to end that.

| Option | For | Against |
|---|---|---|
| Run the real quorum rule, with a quorum of one | No special case | A fleet with no followers would sign and check claims that it does not need. One damaged read would convict its reader, and fail the job where the second try now mends it. That also hits every fleet of two with a checksum |
| Trust members as before, and require a member's signature on bytes from a follower | A fleet with no followers behaves as before | `verify` must know who sent a piece |

We chose the second, and did not build the first. The router marks a follower's piece before any other
part sees it, and nothing can remove the mark. Members start to sign when a follower first calls, so
`fleet trust` may come in mid-sync. Two planted bugs restore the old shortcut, and the simulator
catches both.

The random nights found one fault in this. Claims in such a job are not votes, but a member in its
second try treated them so, and swapped its bytes for another claimed version (5 of 1,500 nights).

## Who dials

In the prototype members also dialled followers. A hostile follower can then give one member's
address to another, whose call replaces the real link between the two. So only followers dial. The
price is that each follower asks a member again about twice a minute, to fill any free slot.

The prototype had each follower ask four members that a hash of its name chose. Here the hash is of
the rack, so two members know all of a rack's followers. A follower makes 19 handshakes, where the
prototype's made 36.

## Speed

All figures are simulated. A floor is 40 s, there are 1,024 pieces, and downlinks are as narrow as
uplinks. Racks hold 40 nodes and are oversubscribed five times. Unless a row says otherwise there are
64 members among 720 nodes in nine zones. Each figure is one night's slowest node, in floors.

| Change | Before | After |
|---|--:|--:|
| A member rests two of its four rings while followers give it pieces, and keeps fewer slots (the median went from 1.30 to 1.16) | 1.39 | 1.37 |
| It deals each new piece to one follower | 1.37 | 1.34 |
| It rests three rings | 1.34 | 1.29 |
| A trailing follower gets a spare slot | 1.29 | 1.27 |
| And asks other racks for anything | 1.27 | 1.19 |
| 48 links into a zone with no member, in place of one for each feeder, with the first two changes (24 among 360) | 1.60 | 1.27 |
| Followers take only their dealt pieces from a member that has exports waiting (8 among 40, three zones) | 1.41 | 1.14 |
| The same with 3 members, whose uplinks allow 1.67 | 4.43 | 3.20 |
| And links that only run dry are no longer hunger | 3.20 | 1.80 |
| About six followers of a rack dial another rack, in place of all. With the three rows above, at 10,000 nodes | 1.39 | 1.20 |
| All members of a region feed a zone that has one or two (3 among 48, three zones; 1.39 when all start at once) | 1.79 | 1.23 |
| The same with 9 among 120, and a follower may ask its only sponsor again | 3.46 | 1.66 |
| Followers ask `--join` at once if the members refuse (32 among 132, a third late) | 2.02 | 1.35 |
| Under the checksum rule a follower takes only claims in turn (32 among 160, and a fifth of the members forge everything) | 3.52 | 2.53 |

Nearly every gain came from one fact: an uplink is shared link by link. A member with 19 links gave
each export a nineteenth of its uplink, and a whole zone waited for that.

The racks' uplinks filled only at 10,000 nodes, where 21% of the bytes left a rack. At 1,000 it was
14 to 17%, and cost nothing. It is 9% now.

Letting a member of such a sparse zone take nothing from the other zones was faster still (1.14), but
it then read up to 1.30 copies from the vault. It now does so only when it has no reads to do and is
not starving. With `--liars 0`, members also suspected each other of withholding, which cost 0.24
copies on a quiet night. They no longer look for that.

With a fifth hostile, the slowest zone is one that has fallen behind its members, and so has nothing to
give them. Letting members serve such followers at the full rate gained nothing (1.83 became 1.92).

## Results

    go run ./cmd/mete-lab sim --followers 9936 --night quiet --rule crash

That takes a quarter of an hour and 5 GB. Give `--night churn`, or `--night hostile --rule seal`, for
the other rows. The followers of these nights have no store, only a record of which bytes differ from
the vault's. The rows of 1,000 nodes are the worse of two nights, and the others are one night.

| Night | Nodes | Slowest, floors | Copies read | Most into a zone | Median follower: handshakes | Control, kB | Core, kB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Quiet | 1,000 | 1.18 | 1.00 | 1.05 | 19 | 52 | 208 |
| Quiet | 10,000 | 1.20 | 1.00 | 1.06 | 19 | 52 | 210 |
| A third join, a fifth are lost | 1,000 | 1.45 | 1.02 | 1.09 | 32 | 65 | 236 |
| A third join, a fifth are lost | 10,000 | 1.47 | 1.03 | 1.08 | 32 | 65 | 237 |
| A fifth are hostile | 1,000 | 1.92 | 1.07 | 1.23 | 59 | 79 | 263 |
| A fifth are hostile | 10,000 | 2.44 | 1.07 | 1.51 | 69 | 88 | 270 |

The last row misses its targets of 2 floors and 1.5 copies, and needs 9 GB and half an hour. An earlier
build took 2.26 floors and 1.38 copies. Hostile followers called each member far
more often than honest ones. A much-sought member now gives no link to a follower that called within
6 s. With one zone of 900 followers that took the night from 2.07 to 1.92 floors. It has not been run
with 10,000 nodes since. The other two rows of 10,000 are from earlier builds still.

## What is left

The hostile night and seed 7014 have [since been mended](circles-of-liars.md).

- Followers hear of no convictions. When members forge everything, followers wait for the endorsed
  list: 2.0 floors under the quorum rule, and 2.5 under the checksum rule.
- One member in each of nine zones takes 1.7 to 2.0 floors. A zone's only follower takes about 1.4,
  since it has one link to each member and the members have two to each other.
- A quiet night of 32 among 160 under the checksum rule took 1.51 floors. We did not find out why.
- With `--fast-path hostile --followers 8`, seed 7014 ends with two finished members that never hear
  each other finish. The saboteurs flood a downlink of 2 kB a second without end.
