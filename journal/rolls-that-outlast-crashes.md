# Rolls that outlast crashes

## The problem

[A roll](who-is-in-the-fleet.md) moved only when its holder left in order. Machines that vanish, as spot instances and pods do, took what they knew with them, and `mete status` [forgot a crashed node](bugs/lost-witnesses-hide-crash.md).
A roster's follower told only members of its exit, so [one that left while they were down](bugs/unheard-goodbye-counts-as-down.md) stayed down.

## The rule

A node offers its roll to its heirs a few seconds after the roll has grown, and again now and then (mesh/spread.go). From a node that it may not believe, the callee takes only goodbyes, which prove themselves.
So one call serves both bugs: a follower's roll has only goodbyes, and its heirs are members, or other followers as it leaves.

| Option | Outcome |
|---|---|
| Every node keeps every entry | Not built. `status` reads each roll, which would be about 100 MB among 800 nodes. |
| Hand on only silent entries | Not built. An entry looks silent only after minutes, and a rack fails at once. |
| Offer an unchanged roll every five minutes | Built. A day of 24 nodes took 20 s to test, nearly all in handshakes. |
| Every ten minutes for heirs, and every two hours for the rest | Chosen. That day takes 6 s. |
| Members that may lie take each other's entries | Not built. One liar could make honest members vouch for nodes that it has invented, unless each entry had a signature and a chain of up to 8 kB. |
| They take an entry that two members offer, as hearsay | Chosen, [later](bugs/lost-witnesses-hide-crash.md). |

Two things had to change with it. An entry's age shrinks by up to a second at each hop, so a known entry's time now moves only by more than a minute. And a later run in a seat now ends an earlier one among inherited entries too.

## What it cost

- **Calls.** Three for each change of a node's roll, at most once in 30 s. An idle heir makes three in ten minutes. A roster's follower makes three more as it exits.
- **Time.** If the members refuse and other followers hang, a follower's exit takes up to 3 s longer.
- **Protocol.** The first line of `mete-goodbye` may be empty, and a follower may send a roll.

**How long changes gather.** At first a roll was offered about five seconds after it changed. When 200 nodes were replaced in turn, their rolls then grew to 6,300 to 8,700 entries, and a test allows 8,000.
With 15 s they had 6,600 to 7,100, with 30 s 4,800 to 6,600, and with a minute 4,400 to 6,100, in five runs each. A minute was chosen. So a new entry now has only its first holders for up to that long.

**What set that number.** The small rolls add up to about 1,800 entries in every run. The rest is 400 for each node that has a copy of the whole fleet's entries, and the number of those was left to chance.
A node that inherited a roll offered all of it to three others a minute later. While nodes are being replaced they disagree on who the heirs are, so each such offer could make three new copies, and each of those three more.

| Option | Entries |
|---|---|
| Rank the addresses on the roll with those that the node has met, so that more nodes agree | 4,100 to 6,000 in eleven runs. A replaced heir is marked as left on some rolls, so they still disagree. Undone. |
| The offer that follows a change has only what the node has heard itself | 3,600 to 4,800 in 31 runs. Chosen. |

An inherited entry now moves only when its holder leaves, or with the offer that an heir makes every ten minutes. So a copy no longer breeds more while the fleet changes, and the large rolls are those of the first few nodes in the order.
No run had more than ten rolls of over 100 entries, and the limit has room for fifteen whole ones. `TestAnInheritedEntryIsNotPassedOnAtOnce` guards the rule.
