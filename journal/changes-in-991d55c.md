# What changed from 0790001 to 991d55c

These are the release notes of 991d55c as they were written, with the bug behind each change in brackets. The steps that still apply are in
[the changelog](../CHANGELOG.md#991d55c).

1. **Upgrade the whole fleet between nights.** The protocol is now `mete/7`, and old and new peers refuse each other. What 0790001 saved is taken up, finished or not.
2. **Run `mete plan` with your URL and flags first.** It shows most of the refusals below, and the new bill. Three changes affect many fleets:
   - nginx and its like now need a hash, a seal or `--trust-mtime`;
   - a large fleet with liars and no hash needs a seed for each night;
   - over plain HTTP some files are read twice, which doubles their bill.
3. **Install deploy/mete.service and deploy/stage.sbatch again,** if you use them.
4. **Check your scripts and alerts** against [the new statuses and events](#exit-statuses-and-events).

The names in brackets are bugs; [journal/bugs/README.md](bugs/README.md) leads to each. [errors.md](../docs/errors.md) has the messages.

## New refusals

**ETags that are only mtime and size,** as on nginx, Apache, Caddy and lighttpd. Any ETag that comes with `Last-Modified`, and not from an object store, is taken for one (long-etag-passes-guard).

- Such a file is refused unless it has a hash or a seal, or you add `--trust-mtime`. An agent waits for the seal past `--seal-wait` (kept-etag-hides-change, mix-before-seal-arrives).
- So `--checksums` needs a line for every file that is not empty, even a marker and the published list itself. Add those to your copy of the list: `sha256sum SHA256SUMS >> COPY`.
- A move to another host is refused until `--canonical` is given, if only such an ETag says that a saved file is the same there (other-host-keeps-old-copy).
- `mete evidence check` proves no forgery of such a file without `--trust-mtime` (changed-file-proves-charge).

**A vault that answers wrongly.** These are errors:

- A file or folder that is listed but not served, or served in another version for two minutes (unserved-file-lists-forever, stale-cache-mixes-tree).
- A hidden file that is denied (denied-hidden-file-is-dropped).
- An index file that holds `[]`, a HEAD that wrongly calls a file empty, and a range that is compressed or of another length (index-file-empties-folder, empty-head-empties-copy, long-answer-is-trusted).
- An answer of status 200 to an S3 listing that is no listing. It is asked for again, and waited for (s3-page-ends-listing).
- An S3 key that the store lists under another name, as versitygw does if it has a control character (garbled-key-is-copied).
- A single file that looks like a maintenance page (fallback-page-replaces-file). That is a web page which a name beside it gets too, unless the file's name or `--canonical` ends in `.html`.
  Or it is any file of up to 1 MiB that is also served in its seal's place, unless you give its hash or `--skip-unfit-seal` (loose-name-refuses-small-file).
  Or it is a new version of any size that is served for every name, by a server that this peer has seen tell names apart. That holds for a single S3 object too. One run with the hash or that flag ends that for good.
  If such a server fails on the name `mete-absent`, it is waited for until one run with the flag.
- A tree that nginx or a cache lists only without `mete-fresh` in the query, or whose listing has an old `Age`, unless you add `--trust-cache` (fresh-listing-falls-back-to-cache, reverse-cache-mixes-tree).
  A server that always answers that query with 500 or 429, or not at all, is waited for until you add the flag.

**A seal that does not fit.** 0790001 went on without it. Now these cases are refused, unless you add `--skip-unfit-seal`:

- It is stale, and has links, empty folders, or files that are private or may be run (pinned-rule-strips-links, stale-seal-strips-links).
- It is stale, ETags are only mtime and size, and it names hidden files that have no hash, or was made with `--from` (cached-hidden-file-mixes, cached-seal-drops-new-hidden).
- A tree's seal is hidden by a cache, or refused with any status while a like name is not found (denied-seal-drops-hidden, passing-refusal-hides-seal).
- S3 lists a tree's seal, but does not serve it, as when a policy denies it to this reader (listed-seal-is-missed).
- A tree's seal cannot be read, and the listing may lack hidden files, links or modes, or the last seal gave the copy some (damaged-seal-drops-hidden).
- Its pieces are not whole chunks of your `--chunk-size`, and some file has no hash (chunk-size-sets-seal-aside).

A seal that would replace a served file with a link to nowhere, or to a file with another ETag, is refused too. Seal again (sealed-link-dangles, sealed-link-hides-other-bytes).

**A job that would be unsafe, or too dear.**

- Where peers may lie and a file has no hash, a large fleet needs a seed from `mete fleet seed`, or `--risk 0`, or `--trust-orders`. A fleet of under about 150 reads up to twice as much instead (known-readers-forge-copy).
- Pieces of over about 8 MiB are refused, and so are spot checks that could come to over 48 MiB, unless `GOMEMLIMIT` is set. `mete seal` chooses no larger pieces for under 70 TB (large-pieces-pass-memory).
- A seal whose pieces are over two shares and a logarithm needs `--accept-coarse-seal`. Only a large `--piece-size` or a small `--peers` makes one (oversized-seal-pieces).
- `--max-reads` holds for a seal's trailer and table too. A run that could not pay for them waits, and says so (seal-table-passes-max-reads, late-seal-fails-capped-get).
- If a file has failed a hash that you gave, a run without that hash is refused while it would take what was saved before. Give the right hash, or `--hash-was-wrong` (wrong-hash-slip-wipes-saved, older-damage-outlives-hash).

**The output and its disk.**

- A run that cannot read an earlier job's record or files stops, and clears nothing (read-error-clears-record, open-error-drops-saved).
- A run ends once its disk has lost one piece three times, or fails all reads of the copy (failing-disk-endless-bill, outage-drops-saved).
- Names that differ only in case are refused before any read, if the disk takes them for one (case-clash-says-done).
- `get` refuses a running agent's folder, and any output that is named like an agent's version, also with `--force`, and an agent refuses the output of a running `get` (get-replaces-running-agent).
- An output that this user may not look into is refused before any read, also with `--force` (private-folder-blocks-force).
- `get` will not replace a copy while a command of the new `stage.sbatch` runs on it (slurm-job-swaps-running-copy). If it has staged the very same data, it takes the copy over where it is, which may take a read of both from the disk (slurm-same-version-refused).
- An agent refuses a `versions` that is another user's link (root-truncates-any-file). It waits while its folder, or the disk of its `versions`, seems to be unmounted. For the latter it also waits after a restart, as `postponed`, unless you remove `current` (versions-disk-is-refilled, unread-record-skips-seal-wait).
- A new agent reuses what its own user's `get` saved for its folder. So it stops, as `get` would, if that is unreadable or came from another host. To do without it, remove `.NAME.mete` beside the folder (agent-trusts-planted-state).

**`mete seal`, and settings.**

- No seal is written if a file fails the vault's sum, or two reads of it differ (seal-keeps-flipped-bit).
- Nor is one if the vault denies a file behind a link of `--from`, unless you add `--skip-denied-links` (denied-link-leaves-seal).
- An `--out` that exists must be empty or a whole seal (seal-overwrites-data).
- An S3 endpoint with a user, password or query is refused (mistyped-secret-is-logged).

## New flags and commands

| Flag | Of | What it is for |
|---|---|---|
| `--trust-mtime` | `get`, `agent`, `plan`, `seal`, `evidence check` | Your word that every change gets a new mtime. Without it `mete seal --reuse` reads every file that has such an ETag (kept-etag-hides-change) |
| `--read-twice` | `get`, `agent`, `plan`, `seal` | By default a file with no sum or seal is read twice over plain HTTP from another machine, also if a URL on loopback is redirected there, **which doubles its bill.** Where peers may lie so is one with a sum, **which doubles the checksum rule's bill there.** `never` does as 0790001 did (unsummed-flip-spreads, flip-convicts-honest-peer) |
| `--trust-cache` | `get`, `agent`, `plan`, `seal`, `evidence check` | Asks for listings and markers by their plain names, as 0790001 did (subfolder-minds-fresh-query, marker-minds-fresh-query) |
| `--seed-file`, `--seed-life` | `get`, `agent`, `plan` | Where the line from the new command `mete fleet seed` is, and for how long it is fresh. `mete plan` says whether you need one (known-readers-forge-copy) |
| `--trust-orders` | `get`, `agent`, `plan` | Runs quorums with no seed, as 0790001 did |
| `--skip-unfit-seal` | `get`, `agent`, `plan` | Goes on without a seal that does not fit (pinned-rule-strips-links) |
| `--accept-coarse-seal` | `get`, `agent`, `plan` | Uses a seal whose pieces are too large to share out (oversized-seal-pieces) |
| `--hash-was-wrong` | `get`, `agent` | Keeps what was saved before a file failed a hash that was a slip (older-damage-outlives-hash) |
| `--marker` | now `get` too | Names a marker that is written after the seal, so that it does not make that stale (marker-makes-seal-stale) |
| `--skip-denied-links` | `seal` | Leaves out the files behind links that the vault denies (denied-link-leaves-seal) |
| `--skip-weak-checksums` | now `seal` too | For a vault whose ETags or CRCs are wrong, since `mete seal` now checks them (seal-keeps-flipped-bit) |

With `--skip-unfit-seal` or `--skip-denied-links`, a server that hangs up on a name with a dot is taken to deny it (hang-up-on-dot-names-hangs). No flag was removed.

## Exit statuses and events

- Status 4 is new: a `get` that only waited has given way to a later one on its output. The later one used to be refused (done-peer-never-exits).
- `get` now exits with 1 if it is stopped while it knows of damage to its copy (damaged-copy-exits-zero), if it waits for a version which the vault has replaced (get-awaits-replaced-version),
  or if a seal that comes after `done` describes other content (late-seal-deletes-copy).
- `done` has `recalled_bytes` in place of `unhashed_bytes`, with the same figure (rotten-copy-called-done). It also names its `job` (slurm-job-mixes-versions).
- A peer that learns a weak sum from others says `start` again (unchecked-peer-keeps-flip).
- `mete status` has the states `failed` and `postponed`, and a peer has the metrics `mete_failed`, `mete_postponed` and `mete_seconds_since_look`. Add them to your alerts (status-hides-failed-peers).
- An agent that finds the vault changed twice running is `postponed` until that stands still (restless-vault-shows-done).
- An agent says `failed`, and is shown so, while its `current` has been pointed elsewhere by hand (turned-current-stays-done).
- Where every file has a hash, a peer that is at a standstill and has seen more peers lie than may, fails rather than wait (stale-cache-convicts-peer).

## Formats and protocol

**Between peers.**

- `mete/7` adds the [roll call](roll-call.md) and its message, `Roll`. A peer that has found the hash wrong sets `Parting` at once (stopped-blamer-holds-fleet, witnesses-keep-silent).
- In the message `Sums`, peers tell one another the weak sums that a host hides, and whether any of them relies on a sum to read only once (unchecked-peer-keeps-flip, local-peer-launders-flip).
- Under the crash rule, a peer that is asked to vouch for a file whose sum it cannot see says that it is unsure (unchecked-peer-spoils-retry).
- A `get` that no member has called asks one to try its roster address, by the new purpose `mete-twin`. It does not call the roll while another process is there (clone-strands-original, clone-resolves-to-itself).
- The seal's format is as it was. But a sealed job may have files that are not in the seal: its marker, the copies that links make of that, and small hidden files that `--checksums` names (marker-makes-seal-stale, fresh-seal-called-stale).

**On the disk.** A step back to 0790001 reads a tree again if it was synced under the quorum or checksum rule (downgrade-blames-liars).

| Place | Now also has |
|---|---|
| The state folder | `earlier`, `displaced` and `.outgoing.mete` ([handover](handover.md), killed-sweep-then-moved); `jottings` (slow-sync-pays-twice); `access` (tight-repair-drops-acl); `readers` (slurm-job-swaps-running-copy); `offered`, `taken` and `stopping` (notice-refuses-restart); `hook-lock`; and notes, named `note-…`, such as of the seed, the weak sums, whether a single file's server tells names apart (fallback-page-replaces-file), and the disk of an agent's `versions` (versions-disk-is-refilled) |
| The same, for seals | `checks`, `unfit` and `trailer-unusable` (rerun-passes-max-reads, seal-wait-spends-ceiling); until `done`, earlier seals as `trailer-former-…` and the like (wrong-command-drops-paid) |
| The job's record | The vault's host; the start of each member's key (refuted-job-is-inherited); whether it kept pieces that were settled at a risk (certain-job-launders-risk) |
| The job's journal | The root of each own read; which files have failed a sum, and whether that was the vault's (failed-hash-is-forgotten); whether any peer relied on a sum to read once; which pieces were begun with other peers' chunks (remnant-passes-for-own-read); which members are in need though they had once finished (restarted-last-server-leaves) |
| The `job.json` beside dossiers | In hex, any path or ETag that is not UTF-8 (latin1-dossier-proves-nothing) |
| An agent's `.hooked` | A version and the hook's files in it, in place of its data. The old form is understood (same-etag-skips-hook) |

## Other changes

**Time and room.**

- Every run reads the whole copy from the disk before `done`, and files that it keeps twice. `--rehash` is no longer needed to find rot (rotten-copy-called-done).
- A tree of many files is synced file by file, which is slower, unless it is on ext4, XFS, btrfs, F2FS or tmpfs under Linux 5.8 or later (fuse-disk-never-synced).
- Unfinished jobs stay in the state folder until a later one publishes. They take up to two copies' room, and give way when the disk is full (one-slip-wipes-saved, dead-copy-fills-disk).
- A `get` that is done serves a late seal from a second copy in its state folder, and needs the room for that unless the disk can clone (late-seal-deletes-copy).
- A `--patience` above 8 s is now kept to within 6 s near the end of a job, so a dead peer is waited for longer (plan-test-fails-busy).
- A peer that is far behind visits others now and then, in any region, though its neighbours still bring something (wiped-peer-crawls).
- A visit's time limit that has grown, as in a partition, now stays long until some peer delivers. Silent liars are waited for that long (own-reads-cut-visits-short).
- With no `--linger`, `get` stays ten minutes for a convicted peer that does not answer, since it may be honest (silent-convict-left-behind).
- If STS, or the endpoint that gives a container its keys, is down or busy, that is waited for, where the run used to end (role-outage-ends-get).

**The bill.**

- `--max-reads` holds across a late seal, and across a new seed, roster or flag in mid-sync (late-seal-resets-ceiling). [reuse.md](facts.md#the-rules-in-detail) says where a count ends.
- A seal whose ETag is only mtime and size has its trailer read at each start, and by idle agents at most hourly (new-seal-goes-unread).
  A rerun of a finished job does so even at its `--max-reads`, unless you add `--trust-mtime` (rerun-passes-max-reads, rerun-at-ceiling-fails).
- Under the checksum rule a quorum is more votes than there are liars. So in a large fleet a wrong checksum costs more reads before it is blamed, and `mete plan` prints a higher ceiling (known-readers-beat-checksum).
- A `--liars` above 0 is at least one peer, and two peers with no hash read directly. All that 0790001 saved in such a fleet is fetched again, once, since it did not record which pieces it had read itself. A seal spares that, and so does a finished copy whose files all had hashes (small-fleet-trusts-liar).
- Less is reused. `--rule direct` takes nothing of another rule's (direct-rule-reads-nothing), and `--risk 0` nothing that was settled at a risk (certain-job-launders-risk). A job that found too many liars
  keeps only its own reads, and an unfinished job's votes lapse when a member is removed or rekeyed (refuted-job-is-inherited, removed-member-drops-saved). An unfinished job of 0790001 with liars and no hash lapses under any new roster, even a larger one, so let it finish before you add a member (upgrade-and-add-drops-saved).
- Correct a wrong hash rather than leave it out: a job with no sum for a file that has failed one fetches it afresh (failed-hash-is-forgotten).
  Where any peer reads twice, to take a sum away in mid-sync costs every peer what was still unchecked, unless that sum bears it out in the end. The wait for that can take a minute, and if the sum was wrong the fleet has paid up to 8% more for it (local-peer-launders-flip, unjudged-saved-is-rebought).
- Where every file has a hash, a peer that is about to blame one reads again the piece that each of its convictions rests on. One that has had to pardon them may read the file's pieces as its first run did (stale-cache-convicts-peer, stale-tree-blames-again).
- A weak sum holds for its version of the file though the vault stops showing it, until a run has failed by it (vanished-sum-keeps-flip, heard-sum-outlives-vault).
- `mete plan` of sealed data reads the seal's trailer, which is billed, and plans as if a stale seal were absent (plan-guesses-seal-pieces). It counts less as reused (plan-overstates-reuse).

**Requests to a web server.**

- With no hash or seal each read is followed by a HEAD, and a file is not read in the second in which it was written (overwrite-blends-two-versions, same-second-write-is-missed).
- On nginx a listing of the file's folder follows too. A folder of about 1,000 files or more is listed once more before `done`, and a change in it by then fails the run.
  A file that is served, though its folder is listed without it, starts two minutes late (cached-overwrite-blends).
  If such a folder's small files are redirected apart from it, it is listed for each read: 5,000 files took 369 MB of listings. A hash or a seal spares that.
- Requests that read no data have `Cache-Control: no-cache` (proxy-cache-keeps-old-version). Listings, and an agent's check of a hidden marker, have `mete-fresh=RANDOM` in the query (reverse-cache-mixes-tree, proxy-cache-keeps-hidden-marker).
- A request for a listing has the header `Mete-Depth`, by which `mete vault` follows links that leave the folder of the URL. Below a link such as `/latest/` it now lists the others as links, where they arrived as copies. An older seal still fits (vault-subfolder-link-refused).
- With a marker that nginx does not list, and no seal, an agent that did not see the marker come waits two minutes before it takes new data (cached-marker-outlasts-removal).
- Where nginx redirects a hidden marker to a signed URL, each look takes one more HEAD. The agent needs `--trust-cache` if the signature is in the path, or is good for one request (signed-redirect-hides-marker, canonical-trusts-kept-redirect).
- A look now has steps of several requests. If a later one gets 429 or 503, it is repeated for a minute. A throttle that allows no burst, and refuses in another way, can stop a sync (throttled-look-never-ends).

**When `get` exits.** [leaving.md](../docs/design/protocol.md#leaving) has the rules.

- Without `--linger`, a peer that is run again alone exits after half a minute. A fleet waits ten minutes for a member that finished and left early, or for good if that was killed before it gave notice (old-farewells-strand-peer, early-leaver-holds-fleet).
- A `get` that is done may take 3 s longer to exit, at a signal or at the end of its `--linger`, while it tells the others (stopped-peer-holds-fleet). One that is started in that time waits for it (notice-refuses-restart).
- An agent, or a `get` with `--linger`, calls each member once if some member has not finished five minutes after it (stopped-peer-holds-fleet).
- A `get` that is run again waits for the members that it knew to be in need. One that is done serves on when its disk is full (restarted-last-server-leaves).

**Copies, hooks and the rest.**

- A new seed alone leaves a finished copy where it is. Under `get` so do the upgrade and, mostly, a new roster (new-seed-replaces-copy).
- On a disk with no room at all, an agent waits rather than prune a finished version that it never switched to (full-disk-prunes-unswitched).
- An agent stops an unfinished job that needs a fresh seed within `--every` of that seed's replacement, also while the vault is down. It rests until the next seed has stood still for `--settle` (withdrawn-seed-runs-on).
- `get` warns of files in a finished output that are no part of the dataset (restore-without-state).
- `mete seal --from` also seals the hidden files that the vault serves through a link that leaves the tree, and all that it serves through a hidden link. Copies grow by those (dropped-link-loses-hidden).
- A running hook's whole process group, and on Linux those that its steps have made, is ended when its agent is stopped or killed, by SIGKILL after five seconds. A second shell runs beside it for that (orphan-hook-runs-beside-next).
- A hook that has failed for a version is not run again after a repair of it (emptied-beside-hook-stays-empty), nor once that version has vanished twice while it ran (hook-removes-version-rebuys).
- `mete sync` or `SIGUSR1` also ends the wait after a failed sync, at the agent that gets it, at the cost of one more try (sync-leaves-failed-agent-resting).
- A finished copy whose receipt is lost is read from the disk once more, and kept. `mete verify` refuses it until that run (lost-receipt-rebuys-copy).
- An object that MinIO has compressed is held to its ETag in place of a CRC or a SHA-1, which can be slower (minio-copy-fails-crc).
- `mete seal` makes its temporary file beside `--out`, under a name that starts with a dot. A kill can leave it there (seal-misses-folder-group).
- An agent reads a version that has no digest on record once, if a new job has the same listing (same-etag-skips-hook).
- `mete verify` reads past the page cache, compares digests too, and writes nothing (verify-fails-running-sync).
- `mete fleet init` moves the key of a host that it drops to `retired/`. Earlier releases left it in `keys/`, where it is still taken up if the name returns: remove such keys by hand (dropped-key-comes-back).
- deploy/mete.service restarts an agent after any exit status (done-agent-panics).
- deploy/stage.sbatch needs `flock`, `squeue`, `scancel` and GNU coreutils (slurm-strands-slow-node, slurm-jobs-swap-rosters). Its job fails as soon as a node dies while staging (slurm-job-outlives-its-node),
  and runs its command only once all nodes have one version (slurm-job-mixes-versions).
