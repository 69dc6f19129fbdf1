# Naming the data apart from the job

2027-01-05. What a peer knows of a file outlives the job: its roots bind only a chunk's place in the file, and a stamp says that
its bytes still have them. Under a seal, the table decides which pieces are copied from last night. This stands.

## The problem

Twenty kilobytes added to a small file made every peer read its whole copy, up to three times. `get` reused nothing at all.
There were four passes to remove, each with a cause of its own:

| Pass | Cause | Now |
|---|---|---|
| Hashing for new roots | A leaf bound its chunk's place in the dataset, and the piece size followed every change in size | Its place in the file; sizes of 1, 2, 3, 4, 6, 8 … chunks |
| The core's load of each recovered piece | It offered only what it had hashed in this run | It takes *intact* pieces as held |
| The file's checksum | Nothing recorded the match | The node answers the core's question from the record |
| The digest | Nothing recorded it | Likewise |

## Choices

**One record, keyed by name, that can only save time.** Package `intact` keeps a stamp, a hash of the file's roots, its digest and
the checksum that it matched. It has no job in it. The hash of the roots ties it to the journal, so an old or rotten journal
just fails to match. Whether the roots may be *believed* is a separate question, still answered by the donor's declaration.
That is why a peer can sign for what it inherited, and so is not suspected for silence.

**The change time is part of the stamp.** Without it a write that restores the modification time is missed. But every link and
unlink moves it, so mete stamps anew after its own: when it links a file into the next version, and when it prunes an old one.
A crash between the two costs one pass.

**Rot must leave a mark.** My first sketch had `mete verify` say "run get again", and `get` then trust the stamp. So verify, and a node that finds a bad piece,
now strike the file from the record.

**Under a seal, the table comes first.** I weighed three ways to reuse part of a changed file, and built only the last:

1. Copy the old file, record its roots as provisional, and let the table judge. It needs no change to the core. But a rebuilt
   index, which shares nothing, would be copied and hashed for nothing before the first byte came.
2. Have each peer read the table from the vault before the job. For 40 GB that is 200 chunks a peer, every night.
3. Let the table travel through the fleet as ever. A peer with an older copy calls no piece missing until it has that piece's entry. If the root
   is one of last night's, from any file, the core treats the piece as recovered, and the node's answer to the load makes the copy.
   If that has rotted, the piece is *lost*, and so is asked of neighbours before the vault, which is just right.

It costs a wait for the table on a night when everything has changed.

**A checksum proves a rename, but not that a new version is the old one.** A file with a new ETag and last night's checksum may be
an upload of the same bytes. It may also be an operator who forgot to renew `--checksums`, and then nobody would ever read it and find out. So it is read.

**`get` puts last night's record by, and not its files.** A new job clears the journal. Linking every file into a second output first, as
is done for an unfinished copy, would move each stamp twice, and copy everything on a disk with no links.

**The scrub keeps a moment, not a place.** Each piece has its time in the week. So it goes on through versions with other pieces.

## Measured

`scenarios/one-file-changed.sh` at 40 GB, with three peers on a quiet machine of 32 cores; two copies in memory and one on a disk. Three nights each:

| Rule | One small file changed | Memory | The night on which that rule began |
|---|--:|--:|---|
| checksum | 3.1 to 3.2 s | 115 MiB | 80 s and 347 MiB: the first, which reuses nothing |
| quorum | 1.4 to 1.6 s | 107 MiB | 1.6 s: the same roots |
| seal | 2.5 to 2.6 s | 93 MiB | 78 s: a pass for new roots, and the first table |
| crash | 1.1 s | 83 MiB | 20 s: a pass |

Those figures are from before stamps on tmpfs were [found wanting](review-of-the-rebuild.md#as-a-careless-operator): a copy in memory is now hashed
every night, and only one on a disk is spared. The 347 MiB miss the bound of 256. The program has since been given a soft limit
of 200 MiB on its heap, and that night [now takes 201](performance-history.md#a-tree-of-40-gb).

On those two passes `done` still said that 40 GB had not been hashed again. It now counts them.

The outside harness's `second-night-sealed` (64 peers, 24 liars, 0.91% new) held twice, at 0.17 and 0.14 of a whole copy's floor, with 0.04 and 0.05 of
the chunks read. The bill is above 0.01 because a stretch of 48 kB spoils one or two pieces of 120 kB. On an overloaded machine,
and before readers were replaced sooner, it took 0.62: the local copy is then the whole cost, and no reader is replaced until it is over.

On XFS, five versions of 150 MB, among them one with 1 kB rewritten and no seal, took 2.4 MB more than the first alone.

## Not done

A restart in mid-sync still hashes what it received before it offers it. A file that is being written has no stamp to trust. Offering its
settled pieces unchecked would be safe for the receiver, but the running checksum would meet any rot first, and raise the alarm for a liar.
