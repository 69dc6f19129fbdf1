# Which limits are really limits

**The problem.** A case may leave the open bugs as a limit only if no program could do better. Fifteen had left that way, and several more seemed to qualify.
A model reader who had written none of the arguments tried to break each one, by looking for a program that keeps every promise and avoids the case. This was done by reading.

Nearly every sound argument has one form. Two worlds look the same to a node, and the promises ask for opposite actions in them. A program can then choose only which world to fail in.

## Limits that stand

| Case | The world that looks the same | Why no program is right in both |
|---|---|---|
| wiped-after-done-strands | The node is cut off from a fleet that is still running | Alone, it must read everything to finish. If it did so in the second world, a partition would make every node read a whole copy. Nor can the others stay for a wipe that may never come, since `get` must exit |
| old-farewells-strand-peer | The absent member has finished and left, and one node is run again alone | Both refuse every call. To wait for the first is to wait for the second for ever. Any time limit only moves the hour |
| release-forgets-holder | The silent node has gone for good | With no roster nobody says that a machine has gone. To wait for the paused node is to hold up every later sync for the vanished one |
| rollback-leaver-holds-fleet | The absent member has since synced the newer version or lost its disk, and is late | No record can tell the others which it is. The leaver cannot be made to stay either, since it sees what a node sees that is run again alone |
| rekey-strands-hashless-follower | The remaining signers and the finished follower all lie | With no hash and at most ℓ valid signers, the declared liars could have made all the evidence. This holds only for that few signers; see below |
| missed-goodbye-fails-wait | The follower is paused, and unfinished | Nobody can call it, nobody was connected when it ended, and a killed process sends nothing later. The wait must not succeed in the second world |
| mirrored-buckets-split-fleet | One bucket's object was overwritten under its ETag | Every unbilled answer is the same. Sharing the reads would then blend two versions, and comparing the objects costs a whole copy from each bucket |
| other-s3-mirror-rebuys-copy | The two endpoints are one store, whose object was overwritten | Likewise. Keeping the old bytes would be a wrong copy |
| reupload-passes-max-reads | The upload has other bytes | That version must get its own count, and the count is needed before the first read that could tell |
| reupload-stops-unfinished-get | The upload has other bytes | A `get` whose read meets another version is promised to stop (P90), and only reading every byte could tell |
| midsync-reupload-strands-member | The upload has other bytes | The finished member's copy may be old, and too few members are left to read the new one within their bounds |
| unconfirmed-reads-are-rebought | The file was overwritten during the read, and then put back with its old time | The rerun gets the same answers, and the kept bytes would be a blend. Those bytes were never reported saved |

The first four rest on `get` leaving no process behind. An agent, or `--detach` with `--linger`, avoids them by staying.

## Limits that were broken, and are open bugs again

| Case | A program that would do better |
|---|---|
| new-roster-strands-last-followers | Members whose keys are on both rosters have signed the old job. If a done message endorsed the data and not the job, ℓ+1 of them would convince the newcomer. A follower that kept every done message, and not ℓ+2, would also outlast more changes of keys |
| slow-roster-holds-member | The leaving members can reach the late one, which is on both rosters. They could tell it who has finished under the new roster |
| full-disk-loses-farewells | The argument was for a disk that takes no byte. A full disk usually lets a program overwrite a block that an earlier run has reserved |

The manual's two limits on disks have no names or tests, and no such argument holds for them either. Separate processes could take turns through a lock file, and room could be reserved before small files are read.

## New limits

| Case | Argument | Attempts to break it |
|---|---|---|
| quorum-reads-many-shares | [The proof](../docs/design/security.md#why-the-quorum-rule-costs-what-it-does) gives 13 shares for any protocol, where the promise allows about 5. mete reads 16 | Sampling cannot find one chunk among millions. The gap from 13 to 16 is a matter of tuning, and cannot meet the promise. The cost with faults stays open, as delays-and-liars-raise-bill |
| united-copy-is-rebought | Some of the node's bytes came from another mirror. Its own mirror may have other bytes in just those pieces, with the same answers to all that is unbilled. Without the hash, the job is of its own mirror's version | Remembering the old hash proves only that the bytes are the old list's. The node already keeps what it read from its own mirror |
| stale-peer-fails-alone | What is left after [the mend](bugs/stale-peer-fails-crash-fleet.md) is a cache that no request gets past. Alone, the node sees just what it sees under a wrong seal, which must end in an error (P53) | Waiting for the fleet mends this case, and leaves every latecomer under a wrong seal waiting for ever |
| tree-absent-without-exchange | A rename replaces only an empty folder, and these file systems have no exchange. File by file, readers would see a mix of versions | A link is atomic, but the output is then no folder, and `cp -a`, `tar` and `rm -r` miss the data. Links inside the folder have the same fault, and cannot add a name atomically. The agent is the form with a link |

Mirrors with other times and no hashes are a limit for the same reason as mirrored buckets.

## Arguments that failed, so the bugs stay open

| Case | The argument | Why it fails |
|---|---|---|
| fast-clock-stalls-fleet | No node can tell a fast vault from its own slow clock | It need not. If `mete fleet seed` dated the seed by the vault's clock, and nodes judged it by that clock, a constant error would cancel |
| purged-cache-still-fails-fleet, early-checksums-stick | A rerun that finishes after the purge also reads saved chunks again in every rerun before it | Assumption A5 already lets the pieces of a file that fails its hash be read again, and the crash rule does so. What is missing is a number of the try in the signatures |
| vault-outage-ages-seed | An old seed admits a forgery | That rules out using the seed, but not the fleet drawing a new one. The attempts at that have failed, which is no proof |
| scrub-rebuys-consumed-file | A deleted file must be fetched again | A spare copy, or a descriptor that is held while the hook runs, would save the read |

## The count

The list had 20 open bugs. Four became limits and three came back, so it has 19. Two more were mended for all but a rare case:
[mirrors-mtimes-split-fleet](bugs/mirrors-mtimes-split-fleet.md) now needs declared liars, and [stale-peer-fails-crash-fleet](bugs/stale-peer-fails-crash-fleet.md) a cache that ignores queries.

Sixteen of the 19 need a fault, a liar, a very slow network, or a node or roster that comes late. Of the other three, one needs `--faults byzantine` with mirrors that were filled against the manual's advice, and one a hook that deletes the dataset's files, which the manual forbids.
**Plain use can still meet the last, many-files-pass-memory.** No assumption has grown.

A later reading moved two more back to the open bugs. quorum-reads-many-shares is no limit while mete reads 16 shares and the proof demands only 13.
The case of separate processes on one tight disk now has a name and a test, processes-share-room-and-jam, and **plain use can meet it.** A lock on one machine would not be enough to mend it:
every node must let the same dataset go first, or each fleet is left short of members, and separate processes know nothing of each other's releases.
Holding a whole copy's room from the start has that fault too, and also overstates what a copy with clones or links needs. Neither was built.

## What stands in the way for memory

One `get` copied 500,000 files, with a median of 100 bytes, from nginx into tmpfs. Each figure is the peak of one run on two busy cores. The earlier runs had a heap sampler, and the later ones were at 7eb74128.

| Peak MiB | First sync, earlier | 1% changed, earlier | First sync | 1% changed |
|---|--:|--:|--:|--:|
| No seal | 248 | 295 | 245 | 280 |
| With a seal | 282 | 435 | 277 | 415 |

So a sealed release, which is what the guide recommends, is the worst case. A peak of 256 MiB allows about 185 MiB of live heap. In the earlier sealed run with changes, the live heap was about 230 MiB during the sync and 260 while the copy was put in place:

| Live MiB | What |
|--:|---|
| 55 and 51 | The array of files, and their strings |
| 15 | The seal's table, which the core keeps whole |
| 13 to 29 | Receipts and grants, old and new |
| 10, 9, 8 and 7 | The checker's tables, the import's leads, the core's record of each pack, and the layout |
| About 4 each | Six more tables by file or by piece |

Once the live heap passes 256 MiB, the collector may use the next step of 256, which probably explains the leap to over 400. No one table is the cause. Cutting the seal's table to short hashes, and dropping the leads once all pages have come,
would save about 20 MiB of the 75 that are needed, so neither was built. The mend is a list of files that is not all in memory, and most packages index that array. Nothing was gained here.

[Later work](many-files-memory.md#fewer-tables-by-file) brought the 415 MiB down to 289.
