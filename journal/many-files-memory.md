# Memory for each file

**Problem.** A file cost over a kilobyte. In the outside checks 250,000 files took 401 MiB, a million took 1,094 MiB, and a listing
without end took 753 MiB before it was refused. Past the fixed heap limit of 160 MiB the collector never rested. The goals were
256 MiB for half a million files, 512 MiB for a million, and 256 MiB for a listing without end.

**Budget.** The program's code is 25 MiB of the resident size, and the runtime's own tables are 15. With an eighth for garbage,
256 MiB leaves about 185 MiB of live heap, or 380 bytes for each of half a million files, buffers included.

**Set-up.** One peer on two shared cores read from nginx into tmpfs. Paths had 61 bytes on average, with seven files to a folder and
log-normal sizes. Each figure is of one run. Heap profiles came from the real commands, built with a sampler that the product lacks.

## Results

| Peak resident MiB | First night | No change | 1% changed |
|---|--:|--:|--:|
| 500,000 files | 234 | 235 | 293 |
| A million files | 484 | not run | 590 |

Listings without end are refused at 8,000,000 entries: files at 50 MiB, broken links at 56, one endless folder at 33, and folders
that nest without end at 87. An endless HTML page is refused at 183 MiB. Those refusals took from 20 to 70 s, but for the last.
With the sampler, and before the last cuts, 500,000 files took 261 MiB under `--seal`, 263 under `--checksums` and 264 from a mock
of S3. `seal --from` took 423, and `plan` 294. `verify` takes 464 MiB for a million.

**The goals are missed on a night with changes.** The import has two lists of files in memory, and an agent has one more for each
version that it keeps.

## What each change gained

Figures are of live heap, scaled to 500,000 files.

| Change | MiB |
|---|--:|
| The job uses the listing's array, and not a clone | 69 |
| A checksum is one string, so a file has 104 bytes and not 144 | 19 for each list |
| An earlier job's list shares its strings with tonight's, or is the same array | 38, or 88 |
| The record is written in pages, and not as one compressed block that is copied three times | 97, at one moment |
| Right guesses and answered folders are remembered by hash | 32 |
| Running checksums only for the files that have one | 19 |
| A listing's strings lie in arenas | 20, of half-empty spans |
| No room for folders that other entries imply | 7 |
| The record of hashed files is encoded as it is written | 28, at the end |
| Only a receipt's first page is kept where no more is needed | 22, at the end |
| The importer keeps roots at their true size | 9 |
| An agent lets go of older versions after the import | 55 for each version |

Packs and their smaller buffers removed the tables that went by pieces; see [packs](packs.md).

## Options

- **A table on disk, or an opaque file with accessors,** would have met the goals on every night: about 56 bytes for each entry, or
  none. Some 700 lines use the fields, and most packages index the array, so it was not built. Moving `Object` and `Link` out of the
  entry is the next step. By the sizes it would save a sixth of the peak.
- **Lists are shared through weak pointers,** and not passed from hand to hand, since a dozen callers read a record knowing only a
  path. The price is a rule that nobody changes a job's files in place. One place in the agent did, and was mended.
- **Only a process's first list uses arenas.** Later lists borrow its strings. If they made arenas too, an agent would pin a few more
  each night.
- **Refusing at a million entries** would have needed no spool, but users bring more.

## The heap limit

- A fifth of the live heap as garbage took the peak to 324 MiB with 207 live.
- Rounding up to the next 256 MiB by the whole mapped size was worse. Passing fragments tipped it over, and 154 MiB live took 332.
  The step now goes by the live heap alone.
- More garbage for small heaps, which are collected 25 times a second during a listing, gained nothing beyond the noise on two cores,
  and cost 25 MiB. It was dropped.
- Going by the least of the last three live heaps gave 533 MiB and not 590 for a million files with changes, but 294 and not 293 for
  half a million. Those were single runs, and neither met its goal, so it was dropped too.

## Time

`Job.String` hashed every file for each greeting, under the core's lock. It is now computed once. Naming a job took 2 µs for each file
in package fmt, four or five times a night; `dataset.LineHash` spells the same bytes without it.

## Tests that changed

`TestAnEarlyReleaseCannotParseARecordThatItWouldMisread` now holds for every rule, as no record is JSON alone.
`TestManyFilesAreAskedAboutOnlyIfASampleSurprises` expects fewer HEADs, as the sample's right guesses are not asked about twice.

## A regression after dea0d410

A lone `get` of 500,000 files on tmpfs took 318 MiB on a night with changes, where dea0d410 took 239. Heap profiles showed four causes, all in fixes.

| Cause | Live MiB | Fix |
|---|--:|---|
| Outgoing files are hashed on such a disk, which loaded the old record again | 81, at the end | The import keeps the roots of those files alone |
| The guard against dropped files decoded the old list, with strings of its own | 116, before the import | It reads the record page by page |
| The hashes of the peer's own reads were in memory three times | 33, in the import | The base's and the importer's lie in temporary files |
| The time of writing took a file from 104 bytes to 112 | 8, in the import | A link's target takes 8 bytes and not 16 |

It now takes 251 MiB. Each figure is of one run, on three busy cores. Agents, seals and larger trees can still pass 256.

The last fix would have made the note `last-night` of release 0790001 unreadable, as gob goes by types. That note now has types of its own.

**Tests.** `TestTheOutgoingFilesAreJudgedWithoutTheOthers`, `TestReadHashesAreTheSameInAFileAsInMemory`, `TestFieldsHasAllOfAFile`
and `TestTheLastNightOfRelease0790001IsRecalled`.

## Fewer tables by file

**Problem.** A sealed `get` of 500,000 files took 415 MiB on a night with changes. Its live heap was 226 MiB during the sync and 279 at the publish, and past 256 the collector's limit leapt by 100 MiB.
The set-up is that of `bench/many-files.sh` with `MEDIAN=100` and one peer, on four shared cores. Each figure is of one run.

| Change | Live MiB |
|---|--:|
| The core keeps the seal's entries only for packs that it lacks | 13 |
| Digests and stamps are read back from the spool, a piece at a time | 34, at the publish |
| A job with other files does not load the last job's list and journal | 90, before the import |
| Receipts lie in a temporary file | 12 to 25, at the publish |
| The import's leads go once the table has come | 9 |
| Files with no checksum share one record in the core | 7 |
| Maps by piece shrink as they empty, and only changed sizes are kept | 12 |
| The import keeps no third copy of each file's root | 9, in the import |
| Long-lived roots are not allocated among garbage of the same size | 10, of half-empty spans |

Past its promised steps the limit now grows gradually. A million files get 20 MiB less room, since their peak follows the limit and had risen to 501 MiB.

| Peak MiB | First sync, before | 1% changed, before | First sync | 1% changed |
|---|--:|--:|--:|--:|
| 500,000 files | 245 | 280 | 256 | 247 |
| 500,000 files, sealed | 288 | 415 | 241 to 243 | 278 to 289 |
| The same, by an agent | 247 | 427 | 259 | 339 |
| A million files, where "before" is a45b5564 | 488 | 499 | 478 | 486 |
| A million files, sealed | 493 | 682 | 501 | 498 |

The agent's "before" already had the changes in the first table, but still copied the list to see what a release lacked. The last row was measured before the limit lost those 20 MiB.

**What stands in the way.** The list of files takes 107 MiB, and 256 allows about 185 of live heap.
A sealed `get` passes that only while it publishes, when it has the old and the new grants (19 MiB), the survey (8) and about 25 that were allocated during the collection.
An agent serves the old job while it lists the new release, so it has two arrays: 169 MiB before any other table. No trimming brings that under 256.
The mend is still a list that is not all in memory, and so many-files-pass-memory stays open.

Moving the grants to a temporary file was rejected. A lost page of a receipt only has files set aside, but a lost page of grants could give them a wrong mode.

## The rules in detail

Long lists have since been [packed](packed-list.md). That replaced the one array and the shared strings below.

### Memory

[The manual](../docs/limits.md#memory) has the current peaks. A job of over a million pieces, or about 8 TB, may also pass 256 MiB.

### One list of files

A job has one array of `dataset.File`, in order of name. An entry takes 104 bytes, and its strings
take about as much again as the file's path and version. Other tables go by a file's number in that
array, and names are found in it by binary search.

| Step | How it stays small |
|---|---|
| Listing | Entries are decoded one at a time into a **spool**, which is a compressed list that moves to a temporary file after 256 KiB. The array is made only when the listing has ended, at its exact size. So a listing without end is refused in under 200 MiB. |
| The second listing | A web server's or a store's makes no array. Each page gets a hash that does not depend on the order of its entries. |
| Checksums | The list is spooled while the vault is listed, and freed once each file has its sum. |
| The job | It uses the listing's array, which has one spare place for the seal's table. |
| The job's record | It is written and read in compressed pages of 2,048 files. Its head has a hash of them all, so a record that lacks a page is never used. |
| Earlier jobs | A record that equals a list in memory becomes that very array. Any other has its own array, but shares the strings. It is freed after the import. |
| The record of hashed files | Beyond its first MiB, its pages lie in a temporary file. |
| An agent | It keeps only a hash of its last look at the vault. From 200,000 files on, it opens a version before the last only if that version's record names a file that is still missing. |

No code may change the `Files` of a listing or a job in place, since other jobs may share them.

The spool's file is in `TMPDIR`, and has no name. If it cannot be made or written, the spool goes on
in the state folder. Failing that too, it stays in memory, and a list of over 128 MiB is an error. An HTML index is parsed whole, and a server that lists only names costs several hundred bytes
more for each file, because each takes a `HEAD`.

### The heap

Unless `GOMEMLIMIT` is set, mete sets Go's memory limit after each collection. The limit is at least
160 MiB, or less beside [caches of pieces](one-budget.md#the-rules-in-detail). Above that, garbage gets between a sixteenth and a third of the live heap. From 200,000 files
on it may equal the live heap, because each collection must scan the list. Within that
range it gets only as much as keeps the process under the next multiple of 256 MiB. A tree of over 560,000
files gets 512 MiB at once. Unless `GOGC` is set, a small heap that is collected over twenty times a
second may grow further between collections.

### Processors

While it syncs 5,000 files or more that average at most 32 KiB, and no other job, mete uses at most
eight processors. More would mostly wait for the kernel's locks. `GOMAXPROCS` overrides that.
