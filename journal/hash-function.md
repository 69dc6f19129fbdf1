# SHA-256, BLAKE3 or XXH3

**Problem.** Every byte is hashed at least once on every peer, and the budget for receiving and passing on a
gigabyte is 2.5 core-seconds. BLAKE3 was expected to take about half of SHA-256's time.

MB/s on one core of an AMD EPYC with the SHA extensions and AVX-512, Go 1.26, median of five short runs on a shared
machine. A tree is 1 MB in leaves of that size, with a 13-byte header and one 65-byte node for each leaf.

| Input | crypto/sha256 | zeebo/blake3 0.2.4 | lukechampine.com/blake3 1.5.2 |
|---|---|---|---|
| 2,500 B | **1,452** | 772 | 817 |
| 16 KiB | 1,541 | 2,414 | **6,347** |
| 256 KiB | 1,537 | 2,868 | **5,982** |
| tree of 1,000 B leaves | **1,134** | 379 | 459 |
| tree of 10,000 B leaves | 1,394 | 1,157 | **2,024** |

The guess holds only for long inputs. BLAKE3 is fast by hashing many of its 1 KiB blocks side by side, and our leaves are
the vault's chunks, which have few: a conviction must cost one chunk read, so a leaf cannot be longer.

**Chosen: SHA-256.** At the default chunk the best BLAKE3 would save 0.22 core-seconds a gigabyte, and at 1,000 B it would
lose 1.3. SHA-256 also needs no dependency, and is what vaults publish. `merkle.Root` runs at 795, 1,036 and 1,412 MB/s for
chunks of 500, 1,000 and 10,000 B, against 1,426 for one long leaf. The leaf's header is 13 bytes so that a 1,000 B chunk
and its padding still fit in 16 blocks.

**When to look again.** With the SHA extensions turned off (`GODEBUG=cpu.sha=off`) SHA-256 falls to about 330 MB/s, or
3 core-seconds a gigabyte, so a fleet of processors without them would be better off with BLAKE3. Opening BLAKE3's own
tree, instead of building one over it, might reach the long-input speed, but its blocks don't line up with chunks of
10,000 B. That was not tried.

## Where nobody lies
SHA-256 was a fifth of a peer's time on fast links. Under the crash rule it bought nothing against an attacker: any peer's copy is believed, and only 64 bits of the root go with a piece.
It was there for rot. MB/s on one core, in cache, median of three:

| Input | SHA-256 | CRC-64 | CRC-32C | zeebo/xxh3 1.1.0, 128 bits |
|---|--:|--:|--:|--:|
| 2,500 B | 1,441 | 1,601 | 14,436 | **44,719** |
| 260,000 B | 1,525 | 1,632 | 22,892 | **86,812** |

**Chosen for the crash rule: XXH3-128** (`1f3d7c1`). Hashing fell from 21% of the profile to 1%. CRC-32C needs no dependency, but lets one damaged piece in 2³² through, where the wire's check had 64 bits.

The price is that `mete verify` on such a copy finds accidents but not a crafted change, unless the job had a checksum; [security.md](../docs/design/security.md) says so. The other rules keep SHA-256.
The choice is a term of the job and is recorded with it. So peers of the two builds refuse each other, a copy that the older build left is still checked by SHA-256, and
a night that inherits across the change hashes each piece both ways from one read. Only crash jobs changed their names, so earlier evidence stays good.
