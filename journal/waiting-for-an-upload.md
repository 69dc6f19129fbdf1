# An agent whose seal is ahead of the vault

**Problem.** With `--seal`, a release is known before the vault serves it: the upload is slow, or a cache has old files. The seal prevents a mix. But each try at such a release costs reads, and a wait that only doubles ends up to an hour late.

**Watching.** The manifest is one more sign of the watcher's, so agents share the asking and notify each other. A seal on the local disk is checked each second. If the manifest names the release, nothing else is asked of an idle vault but a marker, if one is given.
New checksums bring on one look in `--every` at most, and must settle: a list that is half written looks like a smaller release.

**A file that is missing, or has another size,** shows in a HEAD. The agent asks about 8 such files at random, and about up to 256 if one is not there. It serves the last release meanwhile. To ask about all would cost a request for each file from each peer.
After ten `--every` on one file it tries all the same, since peers may have it.

**A stale file of the right size** shows only in a read. Four agents, 12 files of 40 chunks, one uploaded each 15 s after the seal (`TestAgentsWaitOutAnUploadThatIsBehindItsSeal`):

| Step | Copies that the fleet read |
|---|---|
| Linger 5 s after the failure, and try again when the file's ETag changes | 8.7. A peer that has failed goes on to read its share, each piece twice |
| Stop the node at the failure | 4.5 to 4.8. Each of the many tries reads what it has in flight |
| Also wait until 32 other lacking files have changed, or none has for `--settle` | 2.9, and 3.0 with 2,000 chunks to a file |
| The same code, with the vault throttled to 20 chunks a second for each reader | 1.35 |

The third row is the worst case: that vault is infinitely fast, so a whole share is read before the next tick orders a second read. The waste of a try is what a peer reads, twice, in about a tick and a sync.

| Case, throttled | Copies | From the vault being right until all have switched; the reads take 6 s |
|---|---|---|
| The seal comes last | 1.00 to 1.01 | 8 to 17 s |
| The seal comes first, and sizes change | 1.00 | 13 s |
| The seal comes first, and sizes stay | 1.35 | 11 s |
| A cache keeps one file of another size for 5 minutes | 1.02 to 1.04 | 13 to 20 s |
| The same, of the same size | 1.00 | 39 s, of which 30 are `--settle` |
| A stale seal beside the data | 1.02 to 1.07 | 9 to 15 s |
| `--files-from-checksums`, and new files come late | 1.00 | 142 s: looks are up to two `--every` apart, and then comes `--settle` |

Reads from the cache are not on the vault's meter.

Twelve real agents, at the default flags, kept Go's `src/net` (3.9 MB) from nginx behind a `proxy_cache` of 15 s, with the seal on another port. Each release changed 150 files over 18 s, and two agents were killed in each. None showed a mix. One run, with no liars:

| Release | Copies of what changed, as the cache served them | From the end of the upload |
|---|---|---|
| The seal comes last | 1.00 | 6 s |
| The seal comes first | 1.00 | 19 s |
| The seal comes first, and sizes stay | 2.15 | 51 s |

In the last case agents come back up to `--settle` apart, and the early ones say that they wait for peers.

**Left.** If the right bytes come under the old ETag, only the timer finds them: it doubles from `--every` to ten times that. Checksums cannot show a stale file of the right size before all of it has been read.

**What stays.** `--seal-wait` is still needed for a seal that is removed before an upload, and for a single file. The wait for a hidden marker is still needed where there is no seal. The agent's own request for such a marker is gone; `resolve.Look` makes it for both commands.

**Tests.** Two expected a stale seal to count as absent. `TestASealThatGoesStaleCostsNothingSaved` now gives `--skip-unfit-seal`, and `TestAnAgentGivesUpWaitingForASeal` removes the seal once it has seen the stop. Their bills are as before.
