# Many small files to a piece

## The problem
Each small file was a piece, with its own root, journal entry, offers, requests and votes. The outside checks found 100,000 files at 103 s against 15 for `rsync -c`, and a million never finished.
A pack had to keep what a piece for each file gave: a changed file costs the vault only itself, a renamed one nothing, and one lost file leaves the others saved.

## Choices
Only the chosen design was built. The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Where packs end | Split at the highest hash of a name, recursively, until each side fits. One pass with a stack. A change makes under 1.3 new packs on average | Filling greedily: one insertion moves every later boundary. Cutting where a hash is below a threshold: needs forced cuts at the limit, which shift too. A pack for each folder: ten files is too few, and a million too many |
| The limit | Chunks, as for any piece, so every bound on reads stands. Also 256 files | Bytes: a pack of tiny files could be many shares of the bill |
| Padding | None | Padding to whole chunks keeps the arithmetic, but a file of 1 kB would travel as 10 |
| The root | The Merkle root of each file's own root | One hash of the pack's bytes, which was the first version. The importer would have to read a pack to learn its root, old seals could not serve, and one edited file would leave its neighbours unverifiable |
| Files' roots | In the journal: 16 bytes a file under the crash rule, else 32. If that record rots they are derived from the bytes | The digests in `intact`: unfinished copies have none |
| A changed pack | Unchanged files are linked and recorded by root, unread. Whoever reads the pack checks them, and asks for the rest | Hashing them at import: with 1% of files changed, that reads about a third of the copy again |
| Checksums | The core treats a pack as one file, which matches when all its files do | A state machine for each file, at over 100 bytes each |

## What packs gain by themselves
`bench/many-files.sh`, three peers on three shared cores, in memory. One build with packing on and off, one run each. The machine was swamped, so these are processor seconds for all three peers.

| | First night | No change | 1% changed |
|---|--:|--:|--:|
| Crash rule, 100,000 files, no packs | 94.8 | 46.8 | 105.7 |
| with packs | 82.5 | 36.5 | 91.9 |
| Quorum rule, 30,000 files, no packs | 47.1 | 16.8 | 35.5 |
| with packs | 34.6 | 14.6 | 31.5 |

That is 11 to 27%, less than was hoped. What remains is mostly system calls and listings, which go by files whatever the pieces are. The core is 1.5% of a first night's profile.
Peak memory fell on nights with no change (200 to 140 MiB, 133 to 95), and rose under the quorum rule on the others (155 to 187, 149 to 198).

Naming a job without `fmt` took `job.New` for a million files from 1.38 s to 0.55. A later night calls it several times.
A pack's files are hashed once more when it is written, for the journal. That is 1.5% of a sealed first night, and was left.

## What went wrong
- **A peer that was done sent whole packs.** Its old copy was gone, so it had no base for a delta: 21 to 34 kB for 7.5 that had changed. A pack's base now begins with its unchanged files, which the sender takes from the new pack.
- **A coarse seal gave packs of many shares.** The check of a seal's pieces looked only at the largest file. Under a seal, packs are now sized for the actual fleet and selection.
- **A default seal gave no packs at all.** It is sized for 1,000 peers, so a tree of 230 MB had pieces of one chunk. Such trees now get 16, the most that no fleet or selection refuses. That took 50,000 sealed files from 41.9 processor seconds to 26.5, with a few minutes of other changes.
- **`--max-reads` counted whole packs,** so a night with few changes could wait for ever. The chunks that a read found on the disk are now refunded.

## Earlier releases
A record without `Packed` keeps its layout, and is a base like any other. `TestWhatWasSavedBeforePacksIsNotReadAgain` takes up 40 recorded states of four builds.
d013375 did not record which object a file was, and two objects can have one ETag. So its finished copies are reused only where a checksum or a seal vouches for them.

`store/upgrade.go` and `replica/upgrade.go` were not merged. The store must read an old receipt to publish, with no importer at hand, and it lies below `replica`.

`TestASealOfAnEarlierReleaseFitsAndIsReused` used to require that a reused seal equal a fresh one. It now requires the old table, and the new format once nothing is reused.

## The rules in detail

### The size of a piece

mete aims at 32 pieces for each peer, or fewer under a quorum, and stops at 256 KB. It goes on to
1 MB while each peer still gets a hundred, and to 8 MB to stay near 65,000 pieces. A seal fixes the
size for all who use it, though packs stay as small as the fleet needs. A seal of many small
files has pieces of at least 16 chunks, to leave room for packs.
The size is a count of chunks, and no pack has more chunks than that, so
packing does not change the bound on reads.

### Which files share a pack

Neighbours in the listing share a pack, up to 256 of them. A file that is larger than a piece, a
seal's table and a marker are never packed. Files with a trusted checksum are not packed with files
that have none.

A run of small files is split at the name with the highest hash, and so are both halves, until each
fits in a piece. A boundary therefore depends only on the files near it. Changing, adding or
removing a file makes one new pack, and sometimes two or three.

### Roots

Each extent has its own root, which does not depend on how files are packed. A pack's root is the
Merkle root of those. This has three uses:

- A seal lists the root of each extent, so it serves any selection from its tree. Seals from before
  packs still work.
- A dispute opens a pack's root at one chunk, through the root of that chunk's file.
- The journal keeps the roots of a pack's files. So a file can be verified, reused or repaired
  though another file of its pack has changed or is lost.

The checksums of a pack's files are checked together. If one fails, the fleet treats the whole pack
as it would a file that has failed.

### A pack that has changed

Each peer links the unchanged files from its last copy, and records their roots. The peer that reads
the pack checks those files against their roots, and asks the vault only for the others. Under a
seal it also looks for each file by its hash, whatever its old name. Peers send the pack as a
[delta](../docs/design/scheduling.md#deltas) against the old versions of its files. The sender needs no old copy to leave out the
unchanged ones, so a late peer is spared those too.

### Limits

- `--max-reads` and a peer's credit count a whole pack until its read ends, and then only the files
  that were asked for. So the ceiling needs room for one pack.
- A pack is reported as saved only when all its files are. Files that an earlier job saved are kept
  meanwhile, and are not read again.
- Damage costs its holder only the damaged files. A neighbour that lacks the pack may still read all of it.
