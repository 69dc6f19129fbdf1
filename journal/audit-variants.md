# The audit draws trees, stores, followers, seats, agents and stage

**Problem.** The audit played `get` on a roster, from one kind of web server, with a few hundred kB in at most two files. It reached none of direct I/O, packs,
followers, seats, `stage`, several datasets or the other sources.

**Choice.** A *variant* takes the night or week of a seed and changes its fleet, vault, data and disks. So the old faults meet the new paths, one checker judges all, and old
seeds draw the same faults. A scenario for each feature would have missed their combinations, and was not built.

- Stores take no name from a caller, so each reader has its own port. `stage` gives all hosts one URL, so each host has its own proxy.
- A path is metered by fanotify, which holds each read of the vault's files and tells its range. FUSE would have needed a library, and mete treats it as another kind of disk.
- A power cut is the shutdown call of ext4 or XFS on a loop device. It does not lose what a drive's cache would.
- `go test` mounts no device, since another test's new mount namespace could keep it from being unmounted.

## Runs, all on four busy cores

| Seeds | Result |
|---|---|
| 43, 50 and 150 variants from 60006, while the audit was written | Many alarms at first, and 2 of the last 150. See below |
| 200 variants from 61000 at e8b5e0b: 3,049 peers, 389 power cuts, 149 processes seen to write directly, 155 rots that hit data | Passed |
| 70 nights, 10 weeks and 100 variants from 62000 at 27b4503 | One alarm, 62089 |

No copy was wrong, and nothing saved was lost or read again. Some alarms were mistakes in the stand-ins: Azure's range header, a missing `--trust-mtime`, a second port
that looked like a mirror, and a refused check of an empty file. Four made `paid-once` narrower, in variants only:

| Seed | What was paid for twice | Why that is allowed |
|---|---|---|
| 60007 | A seal's footer, at each start | Its ETag may be only an mtime |
| 60013 | A read made five seconds before a power cut | The disk had reported no sync since ([slow-sync-pays-twice](bugs/slow-sync-pays-twice.md)) |
| 60116 | A chunk whose confirming `HEAD` met an outage, before a kill | It may have been of two versions. The promise had not said so |
| 62089 | Part of a pack, after `stage` was killed | It was a new job. The checker heard that 9 ms after the read |

## Bugs planted in mete, one fleet each

| Bug | Seed | Broke |
|---|---|---|
| No file is synced | 60040 | `saved-is-kept`, `never-reread` |
| A direct write zeroes its neighbour's part of a block | 60013 | The same |
| With `--liars 0` followers are believed | 60086 | `exact-copy`, `whole-output` |
| A follower has credit | 60020 | **Nothing.** A follower asks for no read, so it spends none. `only-members-read` does catch a script that hides a node's seat |

## Fuzzers, a minute each

Fourteen are new. They found that a checksum line could name no file, and that a neighbour's malformed checksums could double before their limit cut them off.
`FuzzEntries` did not know a settled piece's second entry. `FuzzRecords` found that a record of a false declaration made a peer read a saved piece again, which 254e57e addresses.

## Uploads with hashed parts

A quarter of the variants under the seal and checksum rules now have no hash but those of S3's parts. Even parts must give the seal rule, and uneven ones the checksum rule.
Most sizes are no whole number of chunks, and a third of the calls to `GetObjectAttributes` are denied. The chunk at a part's end is billed with both parts, so `paid-once` follows each side of it by itself.
`never-reread` and the bounds count whole chunks, as before.

Of the first 32 such fleets, on 51a01f6f, four failed:

| Seed | What happened | Whose fault |
|---|---|---|
| 70048 | One peer never finished listing. Its requests about uneven parts waited for places that their own callers held. Sixteen such files did it every time | mete's; mended |
| 70083 | An answer was cut within a part, and the retry began within the last billed chunk | mete's; mended |
| 70171 | The same. It also took the seal rule, since no file reached a third part and so the parts were even | The second was the draw's, which now gives some file three parts |
| 70297 | `--rule seal` was refused for seats with small files, since only a fleet with liars asks for their hashes | A limit of mete, with a clear error. Seats now get parts only with two large files |

A fifth, 70128, never began: the process of its liars hung before it had the data. That was on the build with the first fault, and was not traced. The same seed passed at 6eca4d08.
