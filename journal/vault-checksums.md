# Tying a copy to the vault

**2027-01-05. Every rule checks whatever sum the vault offers. Weak sums stay out of the job's name. A mismatch
costs the fleet one more share, not each peer the file. This stands.**

**Problem.** One bit flipped between S3 and one reader reached every peer, and all said done. Only a whole-object
SHA-256 was ever checked, which awscli does not send unless asked. With a hash, the same bit failed that run and every later one,
as the bad piece was on record as settled. [docs/design/checksums.md](../docs/design/sources.md#vaults-without-a-seal) says what happens now.

## Choices

**Weak sums are each peer's own business.** In the job's name, a proxy that strips a header would split the fleet.
Part sizes come from `HEAD ?partNumber`, which any reader may send. `GetObjectAttributes` takes another permission,
and versitygw lists no parts in it.

**Presume, and ask only on failure.** A listing gives the ETag but not whether it is an MD5; part 1's size usually is every part's.
Asking costs each peer a request for each file or part. A presumed sum that matches is as good as any, so the store is asked
only after a mismatch. 300 small objects among 7 peers take at most two `HEAD`s in all, or about one each under SSE-KMS.
I first meant to have readers check all small files. That is sound only for a file of one piece: no reader sees the whole of a
longer one, and the others would say done meanwhile.

**Recovery where nobody lies.** Considered, and not built:
- *Each peer audits its own reads, and names the bad piece.* It would save the second download. But the bad reader may be dead, and nobody
  can tell when the audit is over, which is when the sum may be blamed.
- *Drop the file and fetch it again.* The bad piece comes back from any neighbour that has yet to drop it.
- *A new job for each try.* Peers whose copy matched would be in another job from those who need them.

So a try has a number, which is flooded, recorded, and sent first on every link. A peer that starts one closes its links, so nothing of the
last is left in flight. Simulated, three seeds each:

| Peers | Quiet: shares, seconds | One bit flipped |
|--:|---|---|
| 24 | 0.62, 4.5 to 5.4 | 1.25, 9.3 to 9.5 |
| 200 | 0.62 to 0.70, 14.1 to 14.9 | 1.25 to 1.48, 26.0 to 27.5 |

A wrong sum therefore costs two tries to find out, and `TestAWrongHashEndsInFailure` now allows the crash rule 2 shares instead of 1.
The simulator lets a saved piece be dropped and read again only in a file whose sum is wrong or that a flip has hit.

**Where peers may lie** a flipped read, once signed, is a forgery. Reading a chunk again before each accusation would spare that reader,
but any liar could then make honest peers pay for saved chunks twice. So it is convicted, and only has to be able to recover alone.

## What I got wrong
- A peer run again after the fleet had left dropped its copy for a new try, and waited for ever. Now a later run tries only in company.
- The second try reused the kept beginning of the bad read, after a restart. Kept chunks are now let go durably.
  At first that took those of every piece, and 3 nights in 10,000 paid twice for a sound one.
- The unlucky reader convicted the two honest ones, which made its own root a quorum in its ledger, also in later runs. It now doubts
  any disputed read of its own, and voids its convictions if one was wrong.
- Under a seal, a file's sum could fail before the seal's table had come, and be blamed.
- After a piece differed from the seal I only dropped it, and left the second read to its turn. One night in 12,000 never got there.
- The depot could call a piece saved that had been dropped since it was checked.
- I dropped the ETag check under a seal, as redundant. But a seal made through a bad cache would then vouch for the damage.

The last was found by thinking, the first by an old test, and the rest by the new tests and by adding a flip to the drawn nights that
have the crash rule or a seal. In the last such sweep, of 10,000 seeds, no wrong copy was published, and one night failed.
A power cut had cut peers' journals short. A journal has the try's number ahead of the dropped pieces, so the likely cause is a
peer that came back with the bad piece under the new number. That night passes now that the number is recorded last, but a torn journal
can still do this. It costs a failed run, which the next one mends.

## Against real servers
`TestFlippedBitsFromRealS3Servers`, with versitygw 1.8.0, MinIO of 2026-02-12, awscli 1.45.11 and rclone 1.60.1. Four peers, 24 objects of 900 B,
600 kB and 17 MB, and one bit of each flipped. The sum that a single object is checked by:

| Uploaded by | versitygw | MinIO |
|---|---|---|
| `aws s3 cp` | CRC32; of parts if large | the same |
| with no checksum, or by rclone | CRC64NVME, which the server adds | the ETag; of parts if large |
| with SHA1 or SHA256 | that; of parts if large | the same |
| `aws s3api`, with CRC32 or CRC64NVME | that, of the whole object | the same |
| `aws s3api`, with CRC32C | that; of parts if large | the same |

As one tree, and as the 16 larger objects one by one, every copy came out exact. Each single object cost 2.00 copies. Before, all 34 of those
runs failed. This awscli cannot compute CRC32C or CRC64NVME, so the test hands it the values, which the server checks. SSE-KMS, SSE-C and
uneven parts were tried only against made-up servers, and nothing against AWS.

## The rules in detail

### Which checksum is used

mete checks every hash that you give, and the vault's SHA-256. Otherwise one checksum is enough. A
CRC is preferred, because it can be combined piece by piece and needs no pass over the file. For an
object that MinIO has compressed the ETag is preferred, because MinIO reports a wrong CRC for a copy
of such an object.

In an S3 tree mete spends no request on an object of up to 8 MiB. It presumes that the ETag is the
object's MD5, and asks the store only if that fails. There are two exceptions: objects that were
uploaded in parts and, where peers may lie, the 1,000 largest objects for which the listing shows a
SHA-256. If it shows none, as MinIO's never does, the 1,000 largest are asked about if the largest
upload in parts has one. An object that fits in one piece is checked by its reader alone. Under
SSE-KMS, where the ETag is not an MD5, such an object costs its reader one `HEAD`, and a larger one
costs each peer one.

### Weak checksums

A **weak** checksum, such as a CRC or an ETag, detects accidents but not forgery. It never chooses
the rule and never settles a piece.

- It is not part of the job's ID, so a peer whose mirror hides it still works with the rest. Where
  nobody lies, the others send that peer the checksum before any piece, and it restarts the job with
  it.
- A `Repr-Digest` that comes only with reads counts as a weak checksum too. A file of up to 1 MiB that comes in one answer is
  checked at once. For any other, the reader notes the digest and, where nobody lies, tells the others before any piece of the file.
  Each peer restarts the job once, when it has every piece, to check them all. Where peers may lie, only the file's own readers check it.
- `--skip-weak-checksums` is for a store that gets them wrong. Give it to all peers or to none,
  because a peer that has it goes unchecked. Where files are read twice, adding it in mid-sync
  [costs the unfinished files](facts.md#pieces-in-doubt).
- A peer keeps a weak checksum that it has seen or been told, even if the vault stops showing it,
  until the file has failed it. If the vault does not show that checksum to the next run, the peer
  forgets it and fetches the file again. So the fleet finishes once a wrong checksum has been
  corrected or removed.

### After a mismatch

mete checks the disk first. Then, once in a run, it reads again from the vault.

| Rule | What is read again | Cost |
|---|---|---|
| Any, for a file of one piece | The file, by its reader, before anyone else sees it | That file |
| crash, direct, or a fleet too small for one liar | The file, by the fleet, in a *second try* | Each peer's share of the file |
| seal | The piece that differs from the seal | That piece |
| checksum, quorum | The peer's own reads that are disputed or have no quorum | At most those pieces |

If the checksum still fails, the run ends with exit code 1 and no output. If the whole fleet is run
again, it reads the file once more. A peer that is run again alone fails at once, unless it has
`--overdraft`. An agent doubles its wait after each failure. Rarely, a power cut at the start of a
second try lets the damaged piece back in, which also takes another run.

A peer that finds the checksum or the seal wrong logs that and emits a `failed` event. Before it blames
a seal, it [asks the fleet](misled-peers.md#the-rules-in-detail). The
others need its help to reach the same verdict, so it exits only when all of them have, or when
`--linger` ends, but not before five seconds. An agent stays for at most ten times `--patience`, and
then rests for as long. It times its next attempt by the clock, so that the whole fleet makes it
together. An agent that is still in its last attempt misses that time, so with a short `--patience`
and `--every` the agents can be out of step until their waits have grown longer than an attempt.

Where peers may lie, two cases need an operator.

- **A reader that has signed a damaged read cannot be told from a liar.**
  [Reading twice](vault-checksums.md#the-rules-in-detail) prevents this. Otherwise the reader is convicted and counts
  among the liars, and the others finish without it. It fails or waits, and `--overdraft` lets it
  read the rest alone. A reader that has not signed its damaged read may wait too, because it takes
  those who vouched for the true piece for liars. If every file has a hash, either reader
  [finishes by itself](../docs/design/protocol.md#damaged-reads).
- **Damage that a whole quorum saw alike stays settled,** as when it comes from a bad cache. Fix the
  cache, and give a new `--seed`. The same applies to old data that was read under a new hash, if
  the new data keeps the old ETag.

### Files with no sum

Over plain HTTP, only TCP's 16-bit checksum guards a read. So if the vault is on another machine,
each chunk of a file with no checksum and no seal is read until two reads agree. Where peers may
lie, a checksum avoids this only for a file of one piece. Pieces of a larger file are signed before
its checksum can be tried, so they are read twice too. If you gave the checksum, a piece that was read only
once is kept at once, but is reported as `saved` only when its file has matched.

mete trusts HTTPS and loopback, unless a loopback URL redirects to plain HTTP on another machine. If
such a redirect begins in mid-sync, the run stops. It cannot see what lies behind a proxy or a
tunnel, so give `--read-twice always` if that is plain HTTP.

An object whose ETag only looks like an MD5, as under SSE-KMS, is read twice as well, which
`mete plan` cannot foresee. Damage that every read sees alike is found only by a checksum.
