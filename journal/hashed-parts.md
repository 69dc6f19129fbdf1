# The hashes that S3 has already

*5 January 2027. The SHA-256 of each part of an upload serves as a seal, and where it cannot, the hash of those is the file's checksum. It stands.*

## The problem
S3 keeps no SHA-256 of an object that was uploaded in parts, so the 40 GB example cost a quorum, 20 shares on a quiet night,
even when the store held a hash of every 8 MiB of it. mete used the hash of those hashes only against accidents.

## What the hash of hashes binds
Every byte, and not the sizes. Bytes that give it under *any* cut have the same list of hashes, and so the same parts. But under a
wrong cut the true bytes fail, and where peers lie a failure means "forged", and costs reads. So it is trusted only once every size is known.
The list of hashes needs no version of its own: if it makes up the sum that `HEAD` gave, it is that object's, whenever it was fetched.

## The design that we began with, and what changed

| It said | Trouble | Now |
|---|---|---|
| Fail without the permission to list parts, as falling back would split the fleet | `HEAD ?partNumber=N` gives the same hash, needs no permission, and works on MinIO. AWS documents it | What a peer learns depends only on `HEAD`. The list is a cheaper way to it |
| Ask for the list | A store that does not know the call may answer it with the object | It is tried only if the first part's `HEAD` has a hash |
| Small parts are the pieces | With fewer than one a peer, its reader pays several shares | Then the checksum rule, unless `--rule seal` |
| Large parts are each a file with a checksum | Files would have to nest, in the core | The whole file has one checksum |
| Nothing on trees | A root is a plain SHA-256 under a seal and a Merkle root under a quorum, so one job cannot have both. And MinIO's listing names no sums | A tree is sealed only if every file is covered. A small file's own SHA-256 is its one part. Where the listing is silent, a tree of up to 1,000 is asked |
| Ignore reports that a piece fails its hash | A vault that serves a bad part would leave most peers waiting for good. Heeding one from each liar puts the ceiling at 49 shares | A peer heeds the first |

We also thought of shrinking the chunk to 8,192 bytes, so that it divides a part. That changes the unit of `--max-reads` and of the
plan by a fifth. Letting a piece's last chunk be short changes it by one in 6,000, and `saved` events are converted exactly.

The core gained seven lines: it learns the roots from the job, as it does those of a seal's pages.

## Measured
`TestLiarsOnARealStore`: real processes, an object of ten 8 MiB parts a peer from awscli 1.45, and three in eight played by `mete-lab adversary`.
A proxy for each peer counted the bytes. One run each, on a heavily loaded machine.

| Store and rule | Peers | Attack | Worst peer, in shares | Fleet, in copies |
|---|--:|---|--:|--:|
| MinIO, seal | 24 | `silent`; `dissent,withhold`; `trickle`; `mixed` | 1.31 each | 1.02 to 1.05 |
| | | `forge-all`; `all` | 1.38 each | 1.03; 1.01 |
| versitygw, checksum, before there were passes | 8 | `dissent,withhold`; `forge-all` | 1.25; 1.45 | 1.03; 1.30 |

No peer of the 24 took more than 213 MiB. In the simulator, 96 peers with ten parts each read 1.50 shares at worst, and 200 with six 1.67,
under seven attacks on two seeds. 3,000 drawn nights with parts for their seal kept every promise. Not run: AWS itself, or 800 real peers.

## What the tests caught
- **Agents never used the hashes.** The question was put by asserting the source's type, and agents wrap their source. It is now part of the interface.
- A file of exactly 8 MiB is an upload in *one* part. It was asked about neither as large nor as hashed, and went by quorum.
- Older than this work: an idle agent asked for the first part's size at every check, and for every part's if they were uneven.

## What remains
- One file with no hash puts a whole tree under the checksum rule, and so do more than 1,000 small ones. Those then go by quorum.
- On versitygw every peer sends a `HEAD` for each part: four million for the example. Presuming even parts until a mismatch would spare a quiet night that.
- The time of a night with 8 MiB pieces among 800 peers has not been measured.
