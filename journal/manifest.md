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
