# Who is in the fleet, and who is current

## The problem

Fifteen bugs of `mete status` had one cause: it inferred things. A refused port meant that a node had left. One agent's check of the vault stood for all
that seemed to read the same mirror. The alerts read the states, while the headline and the wait each had a count of their own.

## The rules

1. A node that is on no roster is in the fleet from its introduction until its goodbye (mesh/roll.go, status/roll.go).
2. An agent is current only by its own recent check. A wait asks every agent for one (status/checks.go).
3. `Peer.standing` classifies each node, and the wait, the page, the metrics and the alerts read that.
4. A node that leaves hands its roll to nodes that stay, and saves it last (mesh/goodbye.go).

## Options that were weighed

None of the rejected ones was built.

| Question | Rejected | Chosen |
|---|---|---|
| What makes a node known? | Every link, as before. A goodbye would then have to reach hundreds of nodes, or leave ghosts behind. | Only an introduction, which goes to about four nodes. The addresses from links remain as places to call. With no roster a node falls back on any peer, so the node of `--join` is on rolls too. |
| How does it leave? | Tethers, which cannot tell a crash from a stop. | A goodbye. It is kept as an entry, so it outweighs the rolls that missed it. |
| How is a goodbye proved? | A signature, which needs a chain of up to 8 kB in each entry. | The node introduces itself with a hash, and leaves by revealing the secret behind it. |
| What links two runs on one folder? | A lasting identity, which would make cloned disks one node. | The next run reveals the last run's secret. If a clone does that for a running node, that node's later introductions outweigh it. |
| What if a liar asks for checks without end? | Refusing them, as before. The liar then uses up the operator's allowance, and now every agent must grant one. | Checks are put off and merged, so the liar's check serves the operator too. Each request gets a number, so a pending check makes the agent behind only for whoever asked. |
| What if a member invents followers? | Believing only more members than may lie. A follower has four holders, and 300 may lie. | Silent nodes that one member alone names count as that member. Two members that collude can still invent nodes, as any follower can by introducing itself. |

The first table of fates let two and a half virtual hours pass in each row, and took 35 s a row. It now takes one scrape of an old page and one of a new.
The day that a node is remembered is tested on bare hosts, with 800 nodes under `-tags full`.

A trial with 120 real agents stopped 20, killed 10, restarted 5 of those at new addresses, and then killed the node of `--join`. It left one ghost in two runs of eight.
Neither was traced, but reading gave two ways. A restarted agent said goodbye for its last run only once, perhaps only to the node of `--join`. It now remembers
which nodes had it on their rolls, and repeats that goodbye until four have heard it. And a holder could miss a goodbye while the other three left, so a goodbye now goes
to up to eight more nodes. Six runs then had no ghost, which is too few to show that none remains.

## Handing the roll on

A tester then showed that a roll died with its holder: a crashed node was forgotten, or a goodbye was lost. So a node that leaves now gives its roll, with its own goodbye, to three heirs.
A callee that is itself leaving says so, and the caller goes on, to at most 512 nodes within its 3 s. An heir that accepts and then leaves has the entries before it takes its own copy.

| Question | Rejected | Chosen |
|---|---|---|
| Which entries? | Only the silent ones. A node that crashed a moment ago does not look silent yet. | All, with their ages. |
| Which heirs? | Random ones. Each restart would triple the copies, until `status` read 800 rolls of 800 entries. | The first in an order that all nodes share. After 800 bare hosts were replaced one by one, all rolls together had about 12,000 entries. |
| Does the node forget what it has handed on? | Yes, which would spare a fleet that is stopped one by one its ghosts. But it would hide an heir that crashes. | No. |
| What if members may lie? | Handing on. One liar could then make honest members vouch for nodes that it has invented. | Members keep their own rolls, which outlast a restart. Heirs have since come to take [what two members offer](bugs/lost-witnesses-hide-crash.md). |

## Mirrors and `--tolerate`

The tolerance does not cover all the agents of one mirror (status/mirrors.go). Where members may lie, that can hold only in part. Take two fleets in which one member says that it reads a mirror
of its own, and never finishes a check. In the first it is honest and stuck, and in the second it lies. `status` gets the same answers from both. It cannot fail the first wait without letting
one liar defeat every `--tolerate`, which was [a bug](bugs/one-liar-defeats-tolerate.md). So a mirror holds up the wait once more members than may lie are stuck on it, and no more than may lie have checked it.
With no liars, that is the earlier rule.

## What it cost

- **Requests.** A wait costs every agent one look, where it cost one agent. For a plain tree of files that is a listing each.
- **Liars.** Any admitted node can cause ten looks, and then one a minute, or one in up to ten minutes for a large tree. Only viewers and namesakes had the first rate before.
- **Availability.** A node that is killed or switched off, or whose goodbye nobody hears, fails a wait without `--tolerate` for 25 hours. That was an hour, or no time if its port refused.
  25 hours lets the next night's wait see a crash.
- **Time.** An exit takes about fifteen calls at once, and up to 3 s and 512 calls if no node stays. An agent that has other nodes on its roll takes at least a second to stop.
- **Protocol.** Introductions carry a token, and there are two new calls. A follower's folder has a new file, `note-roll`.

## What remains

A node that is stopped more than a second after all the others has nobody to tell. If they return and it does not, they cannot tell it from one that crashed, so it is down for 25 hours.

A crashed node was forgotten if every node that had it on its roll was lost without handing that on. Rolls are now [handed on while nodes run](rolls-that-outlast-crashes.md).
