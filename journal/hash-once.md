# One hash for the seal and the digest

## The problem
Under a seal each byte was hashed with SHA-256 for its root, and with BLAKE3 for the digest. Pieces are multiples of 10,000 bytes and BLAKE3's chunks are 1,024, so [the two were thought unable to share a hash](digest.md).

## Options
- **Align pieces to BLAKE3.** Only multiples of 64 chunks are, which is too large for big fleets, and depends on the chunk size. Not built.
- **Keep the edges.** A piece's part is the chaining values of the subtrees inside it, and the raw bytes of the two chunks that it cuts. That is about a kilobyte, which `readback` spools to a file in a large job. It hashes at 4.9 GB/s on one core. Chosen.

## The first version lost moved pieces
BLAKE3 binds each chunk's offset. With the part's hash alone as the entry, `TestUnderASealOnlyChangedPiecesArePaidFor` read 766 chunks where 10 had changed, after an insertion of one piece.
So an entry now starts with 8 bytes of XXH3, by which an old piece is found, and keeps 24 bytes of SHA-256, by which it is proved. A forger needs a second preimage of 192 bits.

## Measured
Three peers, 1.5 GB from nginx, in memory, on three shared cores. Processor seconds for all three, two runs.

| Crash rule | Seal of format 3 | Seal of format 2 |
|--:|--:|--:|
| 16.3, 18.6 | 15.9, 17.5 | 19.2, 19.4 |

## Old seals
Both formats are read. `mete seal --reuse` keeps format 2 while it reuses any hash, since a change of format would have the publisher read everything again.
The table's pages and markers keep SHA-256, because a hidden file's SHA-256 checksum serves as its root.

## The rules in detail

A file's digest is its BLAKE3, which is a tree over blocks of 1,024 bytes. A piece's *part* of that
tree is the values of the subtrees inside the piece, and the few bytes at its edges. The parts of a
file join to its digest without the data.

A seal's entry for a whole file is its BLAKE3, as `b3sum` prints it. For any other piece it is 24
bytes of the SHA-256 of the part, after 8 bytes of XXH3 of the data. The part depends on the piece's
offset. The XXH3 does not, and serves only to find a piece that has moved.
