# The digest, and checking the copy as stored

*5 January 2027. Read each piece back as it arrives, hash it into a BLAKE3 tree, and let a tripwire on each
file stand in for a last pass. It stands.*

## The problem

`done` showed no hash, and nothing looked at a piece once it was written. A byte flipped in the unfinished
copy was published, with status 0. `TestAStrayWriteToTheUnfinishedCopyIsRepairedFromPeers` showed that in
all four of its cases. Reading all 40 GB once more at the end would be sure, but the store evicts the
dataset from the page cache, so that pass would come from the disk and could take as long as the download.

## When to hash

BLAKE3 is a tree, so aligned blocks can be hashed in any order. The plan was blocks of 1 MiB, each read once
it is settled. Two things spoke against that before any code was written:

- Under the checksum rule nothing is settled until the whole file matches, so all the work would come last.
- Pieces arrive in random order. A block of five pieces is whole with a chance of p⁵ at progress p, so most
  blocks would be due near the end, when their older pieces have left the cache.

So a piece is read back as soon as it is written, settled or not, on the goroutine that wrote it. A block is an
eighth to a quarter of a piece, between 16 KiB and 1 MiB. Only those that straddle two pieces need older bytes.
A piece that is replaced is hashed again. The values of larger blocks can be folded from these.

The read-back is compared by an XXH3 that is taken from the accepted bytes. The piece's root would do, but
under the signed rules that is SHA-256 once more.

## A write after the read-back

The read-back alone closes almost nothing: it comes a moment after the write. These were weighed. Only the
last two were built, so the objections to the others are reasoned, not measured.

| Option | Objection |
|---|---|
| A last pass | The delay above |
| Compare the change time before and after each of mete's own writes | A stranger's write that lands beside one of ours is hidden by it. On a fast link that is a large part of the time |
| A write lease | A mere reader breaks it, and is blocked meanwhile |
| fanotify, which names the writer | Containers commonly forbid it |
| The change time of a file that mete has finished with | Exact but for the clock's steps. Right for small files, and a last pass for large ones |
| inotify with `IN_EXCL_UNLINK` | Linux and local disks only |

inotify does not say who wrote. But with that flag it ignores what is done through a name that has been removed.
So the store opens a large file through a hard link, and removes the link at once. Every event on the file is then
somebody else's. Where this fails, mete's own writes trip the wire, and the file is read again at the end: slower,
and still right. [docs/design/verification.md](../docs/design/storage.md#what-the-last-pass-does-not-notice) lists what remains.

The wires must be looked at *before* the core hears of the last piece. After that it says farewell, and the peers
that could repair the copy may leave.

## Figures

The outside harness's `fast-links` (12 peers, 3 GB in memory, 2 Gbit/s, two threads each), on an idle 32-core AMD
EPYC, three runs each in turn after a warm-up:

| | Time over the floor | Core-seconds a GB | Peak memory |
|---|--:|--:|--:|
| Before, `50d0906` | 1.08, 1.06, 1.05 | 4.6, 4.5, 4.5 | 31 MiB |
| After, `2a6292c` | 1.04, 1.07, 1.07 | 5.6, 5.3, 5.2 | 36 MiB |

The time did not move. The processor's cost rose by 0.8, against the 0.2 that had been forecast for a read and a hash.
By itself, on a busy machine with AVX-512, the checker took 0.46 s for 1 GiB in pieces of 260 kB: half of that in
reading back, and a quarter in BLAKE3. The last look and the folding took 6 ms. It was not timed on a real disk, at 40 GB,
or without a watch.

Sixteen fleets of four had 27 to 114 bits flipped at random in one peer's unfinished tree of 160 MB, under four rules, on
ext4 and tmpfs. In half of them that peer was also killed once. All 64 copies and digests matched `b3sum`.

`quiet` (200 peers) took 1.06 of its floor and `restarts` held, once each, on a machine that had other work.
