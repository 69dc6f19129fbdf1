# Manifests, tried from outside

**Question.** Do agents that go by `--seal` ever show a mix of two releases, and does the fleet read about one copy of what changed? The trial was made independently of the code.

## Method

`bench/releases.sh`, on one shared machine, with all data in memory. The tree is the Go toolchain: 15,036 files, 233 MB. A read-only nginx with no listing serves it, behind an nginx
that caches files and 404s for 60 s. The seal is made before the upload, and served on a third port. Nine agents have default flags but for `--faults byzantine`. The other three members
are `mete-lab adversary` (forge-all; wrong-bytes and accuse; withhold), and know each release in advance.

A release edits 2% of the files and one of the largest, keeping their sizes and mtimes, and so their ETags. It also grows, removes and chmods some, and adds folders, a hidden file and a link.
The cache is filled with the old bytes, and `rsync --inplace` then takes 30 s over the upload. An agent is killed every seven seconds throughout. A reader hashes a `tar` of each agent's
`current` over and over, which covers names, bytes, links and modes. The meter is the cache's log, divided by the size of the files that changed.

## Figures

No check showed a mix. The four runs below had 783, 453, 502 and 3,482 checks of a whole copy.

| Run | First sync | Seal before the upload | During | After |
|---|---|---|---|---|
| Copies read | 1.01 | 1.09 | 1.02 | 1.02 |
| The same, with the first mend below | 1.01 | 1.01 | 1.00 | 1.15 |
| Its kills, and seconds until the reader had seen all nine | 6, 44 | 17, 131 | 20, 143 | 24, 173 |
| With that mend; only bytes change, and no kills | 1.00 | 1.05 | 0.92 | 1.02 |
| Without it; likewise, on a tree of 12 MB | 1.01 | 2.08 | 1.59 | 2.56 |

Each is one run, so the first two rows do not show a gain. Under 1 is possible, as an edited file may keep some pieces.

Two costs lie outside that meter. Each agent reads the seal's listing for itself: 4 MB a release for the fleet, or 0.12 to 0.27 copies of what changed. And nginx's cache fetches a whole file
for any range, and again for each request that meets an expired entry, so the server behind it sent 1.0 to 6.5 copies. Without `proxy_cache_lock` the first sync cost it 8.9.

**Why it can be far above 1.** A try that begins while the vault is behind the seal buys stale pieces until one has failed twice. Where sizes differ, HEADs put off that try. Where they do not,
each peer reads until it has the table's page, which takes seconds if a liar is its reader. A small share is spent by then, so such a try costs up to one copy; a large one loses those seconds of reads.

**Wrong turns.** A liar that first serves the truth (sleeper) gave the fleet 41% of the data, and the meter showed 0.59. And the adversary ended on meeting an agent that still had the last release,
so the first runs had no liars; the script now checks that they last.

## Faults found, and mended

| Fault | Test |
|---|---|
| A lone peer read the table last, and a second read waited behind all others. With 100 MB of stale files `get` bought 104 MB before it failed; with the table first, 101; with second reads first as well, 2.7. Four agents on loopback still bought 78 | `TestAVaultThatIsBehindItsSealIsFoundOutInAFewReads` |
| A seal made with no URL fitted any listing with the same sizes. Beside the data it gave `done` with old bytes; under `--rule crash` it vouched for bytes that nothing checked | `TestASealMadeWithoutAURLServesOnlyWhereItJudgesEveryByte` |
| A top folder of mode 700 arrived as 755. The source's mode now says who may not look into the copy; who may write stays the operator's affair. It is no part of the job's name | `TestAPrivateTopFolderStaysPrivate`, `TestAnAgentClosesItsCopyWhenThePublisherClosesTheTopFolder` |
| Mode 000 meant "unknown", and arrived as 644 | `TestWhatNobodyMayReadIsNotOpenedToAll` |
| A `get` whose `--checksums` was replaced waited for ever, and the fleet stayed for it | `TestAGetThatWaitsEndsWhenItsManifestIsReplaced` |
| `--seal URL` failed where the server has ETags but no ranges, or denies HEAD | `TestASealsServerNeedOnlyAnswerGET` |
| A stale piece was named by its number alone | `TestBytesThatFailTheSealAreNamedByTheirFile` |

`TestAGetThatCannotPayForASealWaits` needs a ceiling that is used to the last chunk. With the table read first, that is 6 and no longer 5.

## What held

Seals that were cut short, empty, damaged, half written, removed, rolled back or replaced in mid-sync, or made for other data or another chunk size, from a file or a web server; sound ones from S3.
Twenty-one crafted seals (`../z`, absolute names, names below a link, huge sizes, another origin as a file's object) wrote nothing outside the copy. Odd names, lists with a BOM and CRLF,
read-only folders for a user who is not root, and seals and half-done syncs of 991d55c all worked, with no saved chunk bought again. No password reached another port, the log or the state.

Six mends were undone together, and the test of each then failed: stale seals, markers, `--faults`, web pages, credentials and folders' modes.

## Left

- Peers read data before they have its page of the table. Waiting would end most of the waste above, but would put the table's journey in front of every sync. It was not tried.
- `seal --from` keeps a link to another disk as a link, where 991d55c carried its files. An unchanged nightly command so takes those files from every copy, with a warning to the publisher and status 0. [Since mended](outward-links.md).
- `get --files-from-checksums` takes a list that is cut at the end of a line for a smaller release, and removes the other files. An agent waits for `--settle`. Publish lists by renaming. [Since mended](bugs/cut-list-hides-new-files.md).
- An agent's waits double, so behind a cache it took a release up to two minutes after that had let go.
