# Tying a copy to the vault

**2027-01-05. Every rule checks whatever sum the vault offers. Weak sums stay out of the job's name. A mismatch
costs the fleet one more share, not each peer the file. This stands.**

**Problem.** One bit flipped between S3 and one reader reached every peer, and all said done. Only a whole-object
SHA-256 was ever checked, which awscli does not send unless asked. With a hash, the same bit failed that run and every later one,
as the bad piece was on record as settled. [docs/design/checksums.md](../docs/design/checksums.md) says what happens now.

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
