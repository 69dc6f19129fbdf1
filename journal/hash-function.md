# SHA-256 or BLAKE3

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
