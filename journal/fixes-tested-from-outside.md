# The fixes since 991d55c, tested from outside

**Problem.** Each fix had only its author's tests. This is a second trial of all but those about seals, markers and `--faults`: neighbouring cases on the real program, each fix undone, and the changed tests read.

## What broke

| Case | Seen | Now |
|---|---|---|
| A hook writes an index into its version, and the roster changes | `current` moved each time, leaving 11 folders after 12 changes | 2 folders |
| The first release after a member joins | No deltas: 6.3 MB moved | 2.5 kB |
| `--out` is spelled through a link, and the disk is away | The data was bought again, beneath the mount point | It waits |
| A constant ETag that looks random | Done with old bytes in 10 of 12 trials | [0 of 12](placeholder-etags.md) |
| A file or folder is first published as 600, 700 or 555 | It never widened | [It follows the source](bugs/narrowed-mode-never-returns.md) |
| Mode 000, on a vault that root runs | It arrived as 644 or 755 | It stays private |
| A maintenance page typed `TEXT/HTML` or XHTML | It replaced the file | Refused |
| `plan --seal URL` in a fleet of one process | It dialled real TCP | `TestManifestsAreFetchedOverTheFleetsNetworkAlone` |

**Left.** The next agent could prune the version of a killed agent's hook; that is [mended since](mends-rechecked.md). State that 991d55c wrote gains its second copies only when this build opens it:
before that, 2 of 10 bad blocks cost the whole copy. A settings file in UTF-16 is refused, clearly, as TOML requires.

## What held

| Subject | Trials |
|---|---|
| Read-only folders | Six releases with repairs and pruning, as a user who is not root |
| Links out of the tree | Links became folders and links again, also under `--delete-foreign`. Nothing behind them changed its mode or change time. The vault answered 404 for nine ways out |
| Bad blocks | The first, middle and last block of each state file, before a rerun and before a release: 58 cases, and no read |
| Edits that keep size and mtime | 13 cases each for `get`, `--keep 1`, `--keep 2` and `--hard-links`. Every edit was kept |
| Secrets | 11 forms of URL, credentials and manifest, through a redirect that succeeds, denies or fails. None reached another port or a log |
| Proxies; a late redirect to plain HTTP | Each ended at once, for HTTP and S3 |
| The same bytes uploaded again, under an MD5 | No read |
| Hooks | Detached steps never overlapped, after SIGKILL or SIGTERM. Six hooks that delete their version cost at most three copies |
| Ports | Taken at the start, moved, moved to a taken one, and swapped between two agents |
| `umount -l` just after a release | Five times, and nothing beneath the mount point |
| Half-done copies | Made by 991d55c and by this build, under three rules, with a member added or removed: 18 fleets. By a proxy's log, none of the three peers checked in each read a chunk that it had saved |
| `read_bytes` | It matches the meter under second reads, refusals, quorums and seals. Where the vault cuts 30% of answers it is 12 to 21% high, as it counts what was asked for |
| Byte order marks | Roster, key, seed, credentials, readers and checksums, in UTF-8 and UTF-16 |

The runner was read beside the two loops that it replaced, and no guard was found missing. S3 was a mock throughout.

## Fixes undone

29 edits each undid one fix, or half of one, and the tests that bear on it were run. 26 were caught, though the guard's subreaper only by a timeout. The other three now have tests:
`TestAPublishersPrivateFolderArrivesPrivate`, `TestAGetStopsWhenItsReadsAreRedirectedToPlainHTTPElsewhere` and `TestNoOutputIsBegunBeneathAMountPointWhoseDiskHasGone`.
The rule that dropped pieces when a member left was not put back; the 18 fleets stand in for that.

## Changed and deleted tests

Most moved or became stricter. `FuzzHear` is now `FuzzReceive`. These ask for less:

- The tests of `--max-reads` no longer bound the checks of a seal between jobs. That follows [the design](manifest.md), but an idle agent can now pass its ceiling.
- `TestABadBlockInAnUnfinishedJournalCostsNoPiece` now has an unfinished copy, and the lost job record is one block and not the whole file. Stricter tests hold the finished copy.
- `TestAStrangerCostsFewLooks` has a long patience, so it no longer meets a peer that waits. Its limits are the same.
- About twenty slow tests, and the full sizes of others, run only under the tag `full`, which CI gives.

The corrected check of rot on btrfs is as strict: it flips the live block among the others.

## Can stopped-run-passes-sum-back be mended?

[The argument](bugs/heard-sum-outlives-vault.md) is sound as far as it goes: a peer sees the same in both tests, so no rule passes both. But the second test protects little. Damage that every read sees breaks the first assumption,
and the next run forgets the sum and takes that damage anyway, as a new peer would. So it could be mended, at the price of one warning. It stays because it is a safe stop that costs one rerun.
