# Behaving on the clouds as their own clients do

Model testers read mete against the services' documents and replayed public reports, on stand-ins. They found four hangs and ten other faults.
Each is mended by a rule for its kind, in the shared client where that was possible. **Nothing here has met a real cloud.**
The figures are from the testers' checks: three peers and a mock store on one busy machine.

## Credentials
**Rule.** A failure is waited for only if something can change: the network, an issuer, or a file that can be replaced.

- An expired AWS session is final if its keys came from the environment, a pipe, or a file with no name, as `stage` sends.
  The answer to a `HEAD` has no code, so a 400 under a session is followed by a listing of one key, which shows the code and costs no chunk.
- I first made that `HEAD` wait for a file's keys, as a listing does. `TestRenewedCredentialsAreTakenUp` wants it final if the file has nothing newer, and it is again.
  So the two differ, as they did in a45b5564: with an expired session in a file, the listing of a tree waits for new keys, and the `HEAD` of a single object fails.
- Google's library turns most errors into text, and mete searched that for a status. Now a wrapper round the token client notes how its last request fared.
  An error with no request behind it lies in the credentials, and is final unless they have worked before.
- A Google machine with no service account counts as anonymous. `METE_GCS_ANONYMOUS` is for credentials that exist and cannot work.
- Impersonation asks for `cloud-platform` for both accounts, since the library has one scope. To narrow the second would take our own copy of that exchange.
- Azure's SDK reports a missing federated token as it does an outage, so mete looks at that file itself. That was read from the SDK's code, and tested only with a fake issuer.
- `HF_PROFILE` is not read. The Hub's client, in the version of `_auth.py` that I opened, does not read it either.

## A file that nobody may read
Its readers exit in turn, until the rest lack the credit to read it, and wait.

| Option | Verdict |
|---|---|
| The reader tells its peers | Not built. It needs a new message, a liar could use it, and a late peer would not hear it |
| A waiting peer reads a chunk of each lacking file | Rejected. It costs a chunk for each sound file, whenever a fleet waits |
| A `HEAD` for each | Not enough. An archived object answers it, and so may one whose key is denied |
| **A range past the file's end** | Chosen. A sound file gives 416 and a denied one 403, and neither is billed |

I do not know whether the real services check the range or the tier first. So the names that a listing shows as archived still get a `HEAD`, now on Azure too.
At first every stranded peer asked so. Two mock servers counted that as a read, and a real meter might. So only a member asks, only after it has seen others exit,
and a web server is first sent a `HEAD`, which it answers as it would a `GET`. A follower whose members have all left waits, as it would if they had crashed.
My first range began at the file's size, which Azurite answers with 206, and which may lie inside an object of a repository. It now begins at 2^50. A peer to which all files are denied is not stopped, since a follower may need no reads.
The sweep asks about one file a second after the first hundred, so among a million lacking files it can take days to find one that no listing marks.

## Connections
A confirming `HEAD` is the same each time, so [a stale copy of its answer](repeated-answers.md) cannot be told from a new one. Each therefore had a new connection.

| Option | Verdict |
|---|---|
| Keep the connection, and take the risk | Rejected. A copy would confirm a blend |
| Ask for a range in the `HEAD`, which the answer echoes | Rejected on paper. Servers may ignore it, and some meters would bill it |
| Accept only a later `Date` | Rejected on paper. It allows one confirmation a second on each connection |
| **Follow it with a twin that must get 412** | Chosen. If the first answer was a copy, the real one comes in the twin's place |

The twin costs a request where the connection cost a handshake. Only two different stale answers in a row, in their first order, would defeat it.
With twins alone, the peers opened 48 to 61 connections for 80 MB, where a NAT with 64 ports had stopped them. Ranges of one file now also share a confirmation, which gave 30 to 41.
On versitygw with `--keep-alive`, one peer copied 200 MB with 49 connections and 240 requests, where a45b5564 took 231 and 422.

The new check in the suite showed that **every read from Azure opened a connection** (100 for 100 reads). Its SDK sends `x-ms-range`, so the guard took each read for the same request.

A failure on a kept connection retires them all. After a NAT forgot its state, a change took 23 and 36 s to sync in two runs, where it had taken 65.
`TCP_USER_TIMEOUT` would be sooner, but a fixed limit would cut off a slow link for good, which the doubling watchdog never does.

## Rate limits
`RateLimit` in both drafts, `RateLimit-Reset` and `X-RateLimit-Reset` hold back all of a client's requests to that host. The client refuses them itself, so each caller waits as for any 429.
Requests in a wait of 22 s fell from over 116 to none. `Retry-After` still holds back only its own request, as it may be about one URL.

## The Hub
A listing first asks for the branch's commit, and then lists that once. Each version of a file remembers its commit, so an agent's older job keeps reading while a newer one is listed.
A mirror that names no commits, or a commit that a squash has removed, falls back to the branch. Reads under `--seal` have no version, and still go by the branch.

The ranges of a file wait for its first redirect: 21 redirects for 252 reads of 6 files, where there were over 208. They wait only once the vault has redirected some read, or every other vault would pay a round trip for each file.
**Not built:** giving a peer's runs to few files, and sharing listings. 800 peers on a model of 160 files still need several of the Hub's windows, and now wait them out quietly.

## Short and long answers
A short answer is used, and the rest of its charge is refunded. To ask for the remainder each time would bill the chunk in which each answer ends twice, which is a third more under a cap of 32 KiB.
So the reader remembers the cap for a minute, and asks for whole chunks. [A whole file in place of a range](bugs/odd-answer-ends-get.md) is counted in full, and borne three times.

## The same bytes on Google
| Option | Verdict |
|---|---|
| The MD5 becomes the version | Rejected. Every saved copy, and every seal beside the data, names generations |
| The MD5 becomes a trusted hash | Rejected. It would change the default defence against liars |
| **The checksum carries the MD5, and `File.Same` accepts it** | Chosen. Reads are still pinned to the generation |

An object of over 8 MiB is still checked by its CRC, since one core takes an MD5 at well under a fast link's speed. With `--checksums` or `--skip-weak-checksums` the file does not keep Google's MD5, and is read again.

## Listings
A prefix with no keys is an empty tree under `--allow-empty` (emptied-bucket-is-refused). An empty page's `NextMarker` is followed, once for each marker (empty-page-ends-listing).

## A description that was wrong
Two open bugs had one cause: a job rested on something that the source had sampled or remembered, and nothing asked again. One was a small object that is listed with another time than it is served with
(unsampled-time-is-refused). The other was a wrong answer about an upload's parts (wrong-part-sizes-split-fleet).

**Rule.** A peer whose read contradicts its job, or that has waited beside another job, has the source ask about all of that afresh (`Traits.Reconsider`). The gaps double, so liars can prompt few rounds.
If the answer differs, a `get` moves to the job that it makes, and an agent looks again. That is a new job, so no piece of the object is carried over on trust.
The finding lasts only as long as the process, so each new `get` on such a store finds it again.

## What stays, as limits
I looked for a sound rule for each of these, and found none. Each is now listed as a limit, with its reason.

| Limit | Why no rule is sound |
|---|---|
| mirrored-buckets-split-fleet, other-s3-mirror-rebuys-copy | A mirror with its own times shows just what an overwritten gateway under a second name does. An MD5 in the ETag does not help: the old copy matches it, and that is the very thing in doubt |
| reupload-passes-max-reads, midsync-reupload-strands-member | The upload may have other bytes. It must then get its own reads, and cannot be served from old copies |
| reupload-stops-unfinished-get | The rule above could move such a `get` on. But it would move on after a real overwrite too, where the manual promises a stop, and each move has a fresh count. A publisher that kept uploading would run up the bill without bound |
| unconfirmed-reads-are-rebought | After an overwrite and a rollback, a later run gets the same answers as if nothing had happened |
