# A repository of releases

[The design page](../docs/design/sources.md#the-repository) has the format as it stands. This entry has the choices behind it.

## The problem

An operator had no way to publish in one step, to name a release or to go back, and each node had to guess the release from listings, ETags and times.
A repository lets the publisher say what the release is. It is also the only copy of old releases, so no kill, pause or race may harm one, and no timeout may decide anything.

## Deleting beside a publish

A store can make a write depend on the object's own version. It cannot make a delete depend on another object. So a `--forget` that has decided
to delete an object can be paused for a week, and do it then.

| Option | Why not, or why |
|---|---|
| A lock or a lease | A lock outlives a killed holder, and a lease is a timeout. |
| A grace period before objects are deleted | A timeout again. |
| Keys of content alone, with a list of doomed keys that a publish must avoid | The bytes need some other key meanwhile, and the list can never be cut, since the deleter may only be paused. |
| Random keys | Safe, but a killed publish could not find what it had uploaded without a record of its own. |
| **Keys of content and an epoch, which each forget draws anew** | A doomed key is never wanted again, and nothing need be remembered. |

With the epoch alone, a publish that meets a forget would have to upload everything again, and a nightly forget could starve a publish of several days.
So a publish first enters its release as unfinished, and a forget treats that as any other release. The cost is a second write of the pointer, and that all files
are hashed before any is uploaded. That order also gives `--dry-run`, an exact progress bar, and the refusal of a taken name before any upload.

The epoch was first a counter, and a forget deleted whatever had a lower one. But a repository that is deleted and made anew starts the counter again, under a forget
that may still be paused. A random epoch needs no order if the forget lists the store *before* its write.

Two mistakes were caught while writing it. A writer that loses the race must not delete the list that it made, since the "failure" may be a lost answer to a write that
happened. And a forget that is run again must begin a new epoch too, though it removes no release, as an unfinished entry may have gone since the last one.

## A conditional write in a folder

The pointer must be a plain file, for web servers. A log of exclusive links with the pointer as a copy fails, because a paused writer can rename an old copy over a newer one.
`flock` blocks behind a paused holder. In a first design, whoever found a claim taken finished its holder's rename. That is safe, but a `--forget` could then move the fleet to
a release whose publisher had been killed days before, and the claims had to stay for ever. Deleting the holder's staged file has neither fault.

## Small files

An object for each file would be a million requests and, in a folder, a million syncs. Bundles make that 500. What they cost:

- **The bill.** A file that straddles a chunk of its bundle would be billed a chunk more than mete counts. So files are aligned, and later small files fill the gaps.
  With sizes spread evenly from 1 to 4,000 bytes, 2.0 GB of files made 2.0 GB of bundles. Files of just over one chunk waste nearly half.
- **Forgotten bytes** stay while a neighbour is in use. A release stops using a bundle that is three quarters dead. It judges by all listed releases and not by itself, so
  that nothing is uploaded twice unless something has been forgotten.

The threshold of 128 KiB is a judgement, and was not tuned.

## Knowing what the repository has

An index with a hash for each file would be 40 MB for a million files, and a publish would have to read that of every release. Catalogs have each content once: 37 MB in all,
and 0.4 MB more for a night of 1%. The index without hashes is 11 MB, and the seal is 56 MB.

## Google's client

| Client | Program | Memory of `mete version` |
|---|--:|--:|
| None | 36.1 MB stripped, 49 MB not | 21 to 23 MB |
| `google.golang.org/api/storage/v1` | 42.5 MB stripped | 27 MB |
| `cloud.google.com/go/storage` | 87 MB, not stripped | 42 MB |

Every node would pay that, and `stage` sends the program to each host. The second was built and then removed. The five requests are now made directly, over the client
that reads use. Google takes parts in parallel only as objects that are then composed. S3 and Azure use their own libraries' uploaders.

## Speed

The goals were a first publish as fast as `rclone copy`, and one with 1% of a million files changed twice as fast as `rclone sync`.
[The design page](repository.md#speed-beside-rclone) has the results: five times as fast, and 2.1 times. The steps, each a single run on three shared cores:

| A million files of 2 kB | First | Later | `rclone sync` at the time |
|---|--:|--:|--:|
| The seal's scan and hasher as they were | 71 s | 117 s | 38 s |
| One `fstatat` for each file, on all cores; bare descriptors; no notes; the listing weighed as it is written | | 17 s | |
| With the memo of hashes | 26 to 32 s | 10 to 12 s | 20 s |
| No heap limit, and the second scan beside the planning | 35 s | 5.5 s | 11.5 s |

The machine's load differed from row to row, as the last column shows, and the first row ran beside a compiler. The steps within a row were not timed apart.

- **The memo.** rclone reads no file, and a publish must notice a change that keeps size and mtime. A change time does, unless a mapping is open for writing.
  A read lease shows that none is, and costs the first publish 7 s of processor time. Without the memo the last build took 11 s, in one run, so the goal is missed on tmpfs, overlays and NFS.
- **The heap limit** that keeps a node small had the collector take 28% of a publish, since it follows a growing heap late. Lifting it costs up to 400 MB.
- **Large files to S3 miss the goal,** by a quarter, in a trial of only 200 MB. The cause was not looked for then; see below.

### Large files to S3

Three runs each, in turns, from memory to a server on the same three cores. rclone is 1.73 with 16 transfers.

| Files, and server | Before | After | `rclone copy` |
|---|--:|--:|--:|
| 20 of 10 MB, versitygw | 0.88–0.98 | 0.64–0.74 | 0.88–0.90 |
| 20 of 10 MB, MinIO | 0.76–0.83 | 0.63–0.69 | 0.63–0.64 |
| 6 of 100 MB, versitygw | 1.86–2.11 | 1.78–1.88 | 2.16–2.46 |
| 6 of 100 MB, MinIO | 1.72–1.76 | 1.59–1.70 | 1.55–1.69 |
| One of 600 MB, MinIO | 1.72–1.76 | not timed | 2.94–2.99 |

The guess had been that all hashing comes before any upload. It does, but the gap was in middling files, and closed without touching that. Three changes went in together, and were not timed apart:
an object of up to 16 MiB is one request, part buffers are reused, and over plain HTTP the client no longer adds a SHA-256 to its CRC. The last gains nothing over HTTPS.
The SDK's transfer manager made its own buffers for each object, so S3 now shares Google's loop over parts. Peak memory fell from 330–350 MB to 215 MB for the first row.

A million files were timed again afterwards, on a machine that others were loading. A first `publish` took 33 s and `rclone copy` 82 s, in one run each.
With 1% changed, three runs took 6.8, 7.1 and 7.7 s, and `rclone sync` 18.3, 17.5 and 16.8 s. Both are slower than the 5.5 and 11.5 s above, and the ratio is 2.2 to 2.7.

## What a second tester found

A model tester found four faults in the first build. A damaged object was shared by every later release, with no way to mend it, so `--rehash` now reads objects back. One publish under
umask 077 shut a web server out, so new files take the pointer's mode. A pointer that was put back from a backup named a deleted list, so the manual has a way to restore it.
And a private file is readable in a repository whose folder is open. That is only warned of, as a web server must be able to read every object.

## For the next steps

- **Runs of moved bytes and changed names** can be further sections of the seal, before its padding. Fingerprints can be another object in `meta/`, named by a new field of the release.
  `state.metaKeys` must then return that key. Older writers refuse a repository with the new field, and older readers pass over it.
- **A node buys 24 MB of listing for a million files,** each night. About 10 MB is each file's version, which its place makes redundant.
- **A node asks for each small file by itself,** though the files of a pack mostly lie side by side in one bundle. One range for the run would save most requests.
- **A changed large file is stored whole.** A place could become a list of runs, at the price of a longer recovery recipe and a new format.
- **The parts of a killed upload are not used again.** S3 and Azure can list them.
- **The repository is listed in one stream.** With a million objects that is a thousand requests in a row. The 256 folders of `data/` could be listed side by side.
- Not tried: any real cloud, NFS, and a publisher on macOS.

## The rules in detail

### Tests

| Test in `internal/publish` | What it covers |
|---|---|
| `TestEveryStore` | One suite against memory, a folder, an S3 in the same process, and MinIO, versitygw, Azurite and fake-gcs-server where they are installed |
| `TestEveryOrderOfTwoCommands` | Every order of the store calls of 14 pairs of commands, up to calls that do not conflict. The calls that one command makes side by side are taken in one order. `-tags full` does that for 11 pairs, and `-every-race` for all; otherwise the orders are random |
| `TestManyCommandsAtOnceHarmNoListedRelease` | Eight commands in random orders |
| `TestAFoldersSwapLosesNoWrite` | Every order of the file operations of two writers, and random orders of four |
| `TestKillsAndPowerCutsAtEveryStepInAFolder` | A power cut at each operation, and a kill there with a power cut after the second run. Without `-tags full`, every third |
| `TestFailuresAtEveryCallToABucket` | A kill, a refusal and a lost answer at each call. Without `-tags full`, every third |

### Speed beside rclone

`bench/publish.sh METE FILES BYTES [TARGET]` times `publish` against rclone 1.73, with 16 transfers each. These are seconds on three cores of a busy machine, with
a warm page cache. A later run follows a change to 1% of the files, or to at least one. A range is of three runs, unless the row says otherwise.

| Files | From, to | First `publish` | `rclone copy` | Later `publish` | `rclone sync` |
|---|---|--:|--:|--:|--:|
| A million of 2 kB (one first run) | ext4, tmpfs | 33 | 82 | 6.8–7.7 | 16.8–18.3 |
| 200 of 4 MB | ext4, ext4 | 0.7–0.9 | 1.2 | 0.07–0.10 | 0.07–0.09 |
| One of 800 MB | ext4, ext4 | 0.6–1.8 | 1.6 | 1.2–2.3 | 3.1–3.2 |
| 20,000 of 2 kB (two runs) | tmpfs, versitygw | 0.6–0.7 | 20–21 | 0.3–0.4 | 9.4–11.7 |
| 20 of 10 MB | tmpfs, versitygw | 0.64–0.74 | 0.88–0.90 | 0.3–0.4 | 0.15–0.22 |
| 6 of 100 MB | tmpfs, MinIO | 1.6–1.7 | 1.6–1.7 | | |

rclone's sync goes by sizes and mtimes, and it syncs no file to the disk. From tmpfs, as from any file system whose change times
[prove nothing](../docs/releases.md#publish-a-release), each `publish` reads every file, so a later one takes time in proportion to the whole tree.
