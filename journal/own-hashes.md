# A hash stands only for the bytes from which the node computed it

**The problem.** Several short cuts let a root, a digest or a checksum's verdict stand for bytes that the node had not hashed. Six such bugs were found from outside, and two more while the ways below were listed.

## The ways into a copy

| Bytes come from | What this node computes | Where that is compared |
|---|---|---|
| The vault, a draft, a peer's whole piece, a compressed piece or a loan | The root, from all the bytes | `verify`, before the write |
| A delta | The root, and a cryptographic proof, from the rebuilt bytes | `Exchange.decode`, and then `verify` |
| A delta which says that the piece is as it was | The proof, from the root or the part of the digest that it has for its own bytes | `Exchange.provedInPlace`, and the last pass |
| A delta of blocks, under a seal | The part of the digest, from its own earlier part and the new blocks | `decodeBlocks`, and the gate |
| The twin, a reused file, or a pack's unchanged files | Nothing at first. The piece is not called saved | The last pass reads it, or the gate passes it |
| An earlier copy, under a seal | The root | `copyEarlier` |
| Another copy, to mend damage | The root, and under the crash rule a digest too | `mendLocally` |
| A peer, to repair a file that had matched | The root, and under the crash rule the file's checksum again | `verify/repair.go` |

The *gate* is `Checker.acceptUnread`. It is the only way in which a piece passes the last pass without being read whole, whether on an earlier job's check or on the read that a patch needed.
It takes the hashes that the node has computed, holds them to the piece's root, and checks that the part of the digest has the right form.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Deltas of blocks with no seal | They are no longer sent, so each changed piece is read once | To compare the nodes' last versions says nothing of one piece. To delete the form would nearly double a sealed night of scattered pages |
| Two versions with one XXH3 | Each delta ends with 16 bytes of a cryptographic hash | Cryptographic roots under the crash rule would change every stored job, and slow each check |
| A repair under the crash rule | The file is hashed again, and a failed repair is read from the vault | To repair only from the vault would bill every lost file. The piece's part of the digest is not always known |
| Caching a delta | It is kept under the root that it gave, before the core's verdict | To cache after the verdict races with the neighbours' requests, which then cost an encoding |
| A read under a seal | It is not called saved before the table has judged it | The answer's ETag could pin it, but a seal's versions may be another store's |

**What failed.** The first mend of repairs hashed a deleted file while the store had given up more of its pieces than the core knew. That hash failed on zeros, and the forgery then came in by the ordinary second try.
A piece that the store has given up now fails the hash, and the whole file is read back first.

## Costs

Four agents followed a file of 200 MB with 1% changed, on ext4 in memory and four busy cores. The figures are for each agent, over three nights of each kind.

| Night | e4c7020e | Now |
|---|---|---|
| A seal and `--fresh`, scattered pages | 0.3 to 0.4 s, 34 to 51 MB read | 0.3 to 0.5 s, 34 to 49 MB |
| A seal and `--fresh`, one range | 0.1 to 0.2 s, 6 MB | 0.2 s, 5 to 6 MB |
| No seal, `--fresh`, scattered pages | 0.5 to 0.7 s, 63 to 77 MB | 0.8 to 0.9 s, 125 to 142 MB |
| No seal, `--fresh`, one range | 0.4 s, 61 to 62 MB | 0.5 to 0.6 s, 60 to 62 MB |
| Neither, scattered pages | 0.8 to 1.1 s, 212 to 223 MB | 0.9 s, 212 to 226 MB |
| Neither, one range | 0.6 to 0.8 s, 210 to 213 MB | 0.7 to 0.8 s, 208 to 209 MB |

So a sealed night loses nothing that these runs can show. The other costs are these:

- Each delta is 16 bytes longer. A node of e4c7020e cannot decode it.
- Under the crash rule a repaired file with a checksum is hashed again from the repaired piece on.
- Under that rule a damaged piece is mended from an older version only if a digest bears it out. After a restart, a piece of a changed file therefore comes from a peer or the vault.
- A job with no seal does not take the reads of a sealed job that stopped before its table came.

## On real processes

Twelve agents with `--fresh` followed thirty versions of a SQLite file and a generated FASTA tree, 23 MB in all. Up to three were paused across one to three versions, and some were killed. No power was cut.
One run had a seal and four had none, and every copy that was shown was exact. In one of those four, an agent had not switched two minutes after the sixteenth version, and no agent logged anything meanwhile. It was probably one that had just been resumed. The same schedule did not show that again.

## What remains

- A follower cannot read the vault. So a follower whose repair fails its checksum does not finish, though it publishes no forgery.

Two more gaps were closed later: [a mend from the copy that is being replaced](bugs/restarted-get-mends-from-old-version.md), and [a digest that only reads show](bugs/read-digest-unchecked-among-liars.md).
