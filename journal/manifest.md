# A manifest names the release

**Problem.** mete worked out which release it was looking at from listings, ETags and probes. Each cache or rule in front of the vault needed another guess, and a dozen known issues were guesses that failed.
With default flags a stale seal counted as absent, so `get` took half an upload. Users who could not write to the vault could have no seal at all.

**Decision.** A seal holds the whole listing, and may lie anywhere. A peer that is given it (`--seal`) asks the vault for ranges and nothing else, with no `If-Match`: the hashes judge the bytes.
The job is made of the seal's contents alone, so peers agree on it wherever each has the seal from, and whatever their caches show.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the listing goes | In the trailer, which every peer reads; or in a section of its own | A section. At 21 bytes an entry and 10 kB a chunk, N files cost each peer N/480 chunks, and a share may be as little as N/k. That is two more shares among 1,000 peers. A peer that lists the vault anyway reads only the trailer, as before. The format's number stays 2, and old seals need no importer but for `--reuse` |
| Its form | Gzipped JSON, as the old records were; or front-coded binary under DEFLATE | Binary, which decodes an entry at a time. A million entries with mtimes take 21.2 MB, and 0.83 s on one busy core (`BenchmarkAMillionEntries`). Ten of the 21 bytes are the version. JSON was not measured |
| A seal that is found beside the data | Go by it alone; or compare it with the listing | Compare. A finished peer reads nothing, so only a listing can tell it that the seal is stale, and a publisher who stopped sealing would leave every node on old data in silence. If the top folder gives no listing, the seal stands alone |
| A file's version, with no vault | None; or 80 bits of the hash of its piece hashes | The hash. An unchanged file is then the same file in the next release, and is linked, not read |
| Pinning reads under `--seal` | By the publisher's ETags; or not at all | Not at all. Mirrors have other ETags, and a seal from before the upload has none. The price is that old bytes of the right size are bought twice before they are refused, where a 412 was free |
| Bytes that fail the seal | A new state that waits; or the core's misfit | The misfit. Such a piece is never relayed, so nobody is convicted; it is read twice in a run; and an agent's waits double |
| Links that leave the tree | Copy what the vault serves, as before; or keep them | Keep, as `rsync -a` does, and name them. A venv's `python3` had become a copy of the publisher's. `--copy-unsafe-links` is the old way. Where the vault follows one, [the publisher must choose](outward-links.md) |
| `--checksums` as the whole release | Always; or by a flag | `--files-from-checksums`. A partial list would otherwise drop files in silence |
| Checks of a known seal's footer | A half and a tenth of `--max-reads`, as before; in no count; or in no count between jobs | The last. The first either passed the ceiling or hid a new seal. The second was tried: four restarts of an unfinished job were billed 13 chunks under a ceiling of 10 |
| A vault that fails on the seal's name | Ask for ever; or ask for the data in between, and give up | Give up after eight failures. Asking for the data after each one was tried: a throttle that refuses every second request then looked the same |

## On a real tree

Twelve agents, on four shared cores, kept the Go toolchain (15,022 files, 233 MB) from nginx with no index, behind nginx's cache (45 s), with the seal on another port. Three served forged pieces, and one or two others were killed in each release.
The flags were `--faults byzantine --beta 0.42 --patience 30s`. Each later release rewrote 300 files in place over 20 s, half of them at the same size. Every version that an honest agent switched to was a whole release, and nobody asked for a listing. This is one run.

| Release | Sealed | Changed | Copies of that read by the fleet | Seconds from the upload's end |
|---|---|---|---|---|
| First | after its upload | 232.5 MB | 1.31 | 91 |
| Second | after | 5.2 MB | 1.49 | 98 |
| Third | before | 5.0 MB | 1.35 | 141 |
| Fourth | before | 14.3 MB | 1.31 | 138 |

The liars' quarter is read twice, so 1.25 copies is the least. The times include waiting out the liars and the cache, and hashing each copy to check it.

## What went wrong on the way

- At first any unusable listing let a found seal stand alone. A file whose name is not UTF-8 then hid a stale seal.
- A seal made without a URL was first fitted to a listing by names and sizes. New bytes of the same size then went unnoticed. It now fits no listing, and serves only where it names the release.
- An unfinished job that was then given `--seal` bought all 64 of its saved chunks again, as the seal's versions are not ETags. Files of the same name and size are now offered to the seal.
- Folders that have entries broke `dataset.Flat`, which took any folder's entry for an empty one.

## Left

Every peer under `--seal` reads the listing for itself. For a million files it should travel through the fleet, as the table does. The mtimes are recorded, and not yet applied. The top folder's mode is not carried.

## Tests that went, or have new names

| Was | Now held by |
|---|---|
| `TestRerunsOfAFinishedJobDoNotPassTheCeiling`, `TestARerunOfAFinishedJobAtItsCeilingSaysDone`, `TestRerunsThatNeverStartShareOneCeiling` | `TestARerunAtTheCeilingOnlyChecksTheSealsFooter`, `TestRerunsUnderALocalSealCostNothing`. Checks between jobs no longer have a ceiling |
| `TestAnAgentThatIsRestartedAtItsCeilingServes`, `TestAnIdleAgentKeepsToItsCeilingAndTakesTheNextRelease`, `TestAnIdleAgentsChecksLeaveItRoomToStartAgain` | `TestAnIdleAgentAtItsCeilingRestartsAndSeesTheNextSeal` |
| `TestWaitingForTheFirstSealTakesATenthOfTheCeiling` | `TestAFirstNightThatNeedsItsWholeCeilingOutlastsAWaitForItsSeal` |
| `TestALateSealUnderTheOldETagIsSeenThoughTheWaitHasUsedItsRoom` | `TestALateSealUnderTheOldETagIsSeenHoweverLongTheWait` |
| `TestASealOfTheListingFitsThoughChecksumsNameALargeHiddenFile` | `TestASealThatLacksALargeHiddenFileIsRefusedWithAWayOn` |
| `TestASealedLinkLeadsToTheBytesThatTheVaultServesThere` | `TestALinkThatLeadsElsewhereInTheVaultIsNotSealed` |
| `TestManifestSaysWhoseHashesAreWhere` | `TestASealHoldsTheWholeListing`, `TestASealOfAnEarlierReleaseFitsAndIsReused` |

## The rules in detail

### Seals

Giving peers `--seal` is the safer way, but you can also publish a seal as `.mete.seal` at the top
of a tree, or as `NAME.seal` beside a file. Peers find it with no flag, and compare it with the
vault's listing, if there is one. Such a seal must be made after the upload and with the data's URL,
as in `mete seal URL --from /data/ref`. One for `--seal` can be made before the upload.

A published seal is *stale* if the vault lists other files than it does. A stale seal stops the sync
of a tree. If a mirror leaves old seals behind, `--skip-unfit-seal` continues without the seal
and its protection. A single file cannot be a mix of releases, so its stale seal is ignored with a
warning. [Seals](../docs/design/sources.md#seals) covers markers, and late and unreadable seals.

`mete seal --reuse LAST.seal` skips files whose name, size, ETag and time of writing are unchanged. With `--from`, or
with ETags that are only an mtime, it also needs `--trust-mtime`. With `--from` and no URL, it goes instead by
change times where those are proof, [as `mete publish` does](../docs/releases.md#publish-a-release). Without `--from`, it takes from a seal
that was made with it only the files that the vault has a sum for.

`--out` may lie in the tree, under any name. The seal that it replaces is no part of the release.

### Checksums

If the vault's URL is one folder of a release and can be listed, the release's list will do for
`--checksums`, and only that folder's lines count. A single file's list may hold just its hash. If the list
has several files of that name, the file takes the line for its path from the list's own folder. If the list lies elsewhere, it takes
the longest ending of its path.

Where ETags are only an mtime and a size, or an S3 gateway gives its objects a placeholder ETag, mete
needs a manifest or `--trust-mtime`. `--checksums` then needs a line for every file that is not
empty, including a marker and the list itself if they are in the tree.

A list that is still being written looks like a smaller release, so a file that leaves the list
leaves the copy only once the vault no longer serves it. Until then `get` refuses and an agent waits.
If the vault keeps old files, publish each list by renaming it, and add `--allow deletions`.

mete also uses the checksums that the vault reports.

| Checksum | Comes from | Protects against |
|---|---|---|
| SHA-256 | `--sha256`, `--checksums`, `Repr-Digest`, S3's SHA-256 of an object or its parts, Hugging Face's LFS and Xet files | Liars |
| MD5 | `--checksums` | Liars, unless they [contributed to the data](../docs/design/security.md#md5-is-trusted-only-if-liars-did-not-write-the-data) |
| CRC64NVME, CRC32C, CRC32 or SHA-1 | S3, and [the other stores](cloud-sources.md#the-rules-in-detail) | Accidents |
| MD5 | S3's ETag, except under SSE-KMS or SSE-C and in directory buckets; `Content-MD5`; rclone's metadata | Accidents |

The SHA-256s of an S3 upload's parts can even [serve as a seal](hashed-parts.md#the-rules-in-detail).
Allow the peers `s3:GetObjectAttributes`, or each will send a `HEAD` for every part.

If a store reports wrong values in the last two rows, give every peer `--skip-weak-checksums`.
