# Followers

## The problem

Every node had to be on a roster, and each change to the roster was a new job. An autoscaled fleet of
10,000 cannot work that way. [The design page](../docs/design/protocol.md#followers) has the rules that came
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

## The rules in detail

### Which bytes are taken

| Rule | A follower's bytes are stored if they match |
|---|---|
| crash | the sender's own record |
| seal | the seal |
| quorum | a quorum of members' claims, or the list of roots that ℓ+1 done messages endorse |
| checksum | a claim by a member that is not known to lie, and whose turn it is to read. They stay provisional until the file's hash matches. After a mismatch a follower waits for a quorum or for the endorsed list |
| direct | nothing. Every node reads everything |

The core marks each piece that arrives from a follower, and `verify` applies this table. A follower's
vouches, evidence, reports and word of who is alive count for nothing where nodes may lie. A member
then asks it for no claims, and does not put off a read for its offers. Followers take no evidence
themselves, because judging it costs a read. So where members have been convicted, followers may
have to wait for the endorsed list.

**With `--liars 0`** the members trust each other, and take each other's copies as under the crash
rule. The fleet reads one copy. Once a follower has called, the members also sign a claim for each
piece, and one such claim settles a follower's copy. So any key on the roster that a follower holds
can forge that follower's copy.

A follower whose view of the vault lacks a weak checksum learns it only from members, unless nobody
lies.

### Finding neighbours

Only followers dial these links. A member calls an address that a follower gave only as an agent, to
send a notification, and within [the limits on addresses](admission.md#the-rules-in-detail). Both ends of a link send
`Hello` and then `Peers`. The callee names up to 8 followers in the caller's rack, 4 or more in its
zone and one elsewhere, even if it has no room for the link.

- A follower's **sponsors** are the members in its zone. All followers of a rack first ask the same
  two, and so find each other. Each asks a sponsor again about twice a minute.
- A follower keeps 8 links and accepts up to 10, in its own rack if it can. About six followers of a
  rack also dial another rack, which they ask only for what no neighbour in their own offers.
- A follower that trails its neighbours dials up to 8 more, unless its own downlink is full.
- A follower that gets next to nothing asks again. After 6 s of that, or if the members do not
  answer, it also tries `--join`, followers in other zones, and every member in turn.
  With no roster, a node that has three links and a full downlink does neither.
- A follower that has no link, or starves while nobody answers, makes a call each second, or four while they are
  refused. It goes round all members, all addresses of `--join`, and the followers that its process has met in any
  job. No failure slows that round.
- A follower with no finished neighbour calls back the finished node whose link has broken. If it gets next to
  nothing, it also calls back the last node that had no room.
- Where nodes may lie, a follower replaces a link that brings nothing. While it has two such links,
  it first calls the followers that members have named, in any rack of its zone, because liars can
  name each other and claim any rack. A full node drops, once a second, a caller that gives nothing
  in favour of a new one.
- Where members may lie and the rest would take over two minutes, every other ask goes to a random
  member of another zone. That link is kept only while it brings what the neighbours do not, or the
  follower starves.

### Zones

If the roster admits followers, every zone with three members and a sixteenth of its region's is a
[site](zones.md#the-rules-in-detail), so about one copy enters it. A member keeps at least four
slots for followers, and deals each piece that it brings into the zone to one of them. Those pieces
and its exports leave before any others. While they give it pieces, it needs fewer links to
other members.

A zone with no live member is fed by up to 16 of the nearest members. Each offers one stripe of the
pieces to a few of that zone's followers. A member with under a third of the fastest speed feeds no zone.

Where a region has at most 16 members, all of them also feed each zone that has only one or two, with
the pieces that they bring into the region.

Between them the members send one copy to each zone and one to each other region. With fewer than
three members for each zone, their uplinks may not carry that. So when a follower's neighbours often
run dry, it links to one or two followers in other zones, and fetches from them what its zone has
lacked for a second or more. In a large zone only about eight followers do that, and only while their rate is under 85% of its best.

### Stalls and leaving

A stalled follower visits the members as [the backstop](../docs/design/protocol.md#finishing) does, nearest first
and one at a time. A host has 16 slots for followers beside the members' own, and serves members
first. The nearest members may all lie, and feed it too steadily for it to stall. So where members may lie,
a follower that is far from done after 10 minutes, 20, 40 and so on visits at least ℓ+1 of them.

A follower cannot see for itself that a seal is wrong. It fails once it has been stalled for 30 s and
more than ℓ members have told it that they finished without a copy. Such a member stays for a minute
so that followers can ask. But up to f members, or one if f is 0, may only have a stale cache. While no more have failed,
the follower waits if more than ℓ others are at work, or more than f do not answer. The holder of a seat makes its own reads first.

A follower has no [partners](../docs/design/protocol.md#leaving). Any finished node stays while a neighbour or visitor still
wants pieces, and long enough for a follower's next call:

| After | it stays for |
|---|--:|
| its job begins, unless it follows a roster or admits no followers | 3 s, or 30 s if a follower calls in that time about another job with the same URL and selection. The host may differ if there is a roster, or if `--dataset` names the data |
| it has turned a follower away, or closed the link of one that lacks data | 1.8 s |
| the link of such a follower has broken, with no word that it would be closed. A node with a whole copy allows each machine three such breaks | 31 s |
| it has moved to a new seal or roster while it stayed for a follower | 30 s |
| any node has asked for the job that it left over 15 s ago, for a new seal or roster. With a roster that ends ten minutes after the move | 30 s |

Nobody waits for a follower that is away for longer, or has not started. Under
`--faults byzantine` followers hold a node for an hour after `done` at most. Under the quorum and
checksum rules a finished node also stays up to 30 s for ℓ+1 done messages, with which it can
convince a follower that comes later with an old seed. A follower that is still running collects one
more, so that it can do so after a rekey too.
