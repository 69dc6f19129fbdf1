# The hashes that S3 has already

The hash over an upload's parts is the file's trusted checksum. Where the parts make good pieces, their hashes are a seal's table. This stands.

## The problem
S3 keeps no SHA-256 of an object that was uploaded in parts. So with liars declared, 40 GB among 800 cost a quorum, 20 shares on a quiet
night, even when the store held a hash of every 8 MiB. This was [built once](unlanded-work.md), and did not land.

## The design
The hash over the parts binds every byte, but not the sizes: under a wrong cut the true bytes fail it. So it is trusted only once every
size is known, and then has an algorithm's name of its own. Stored records have the old name, and so keep their meaning and their IDs.

| Option | Verdict |
|---|---|
| Only trust that hash, under the checksum rule | Kept as the general case. It fits any tree and any parts. But a forged piece shows only when its file is whole, and then costs more readers |
| Each part as a file with a checksum | Not built. Files would have to nest in the core |
| The parts' hashes in the job itself, as the unlanded work had them | Not built again. The core, the importer and the last pass each had a second way to find a root, and packs would now need one too |
| **The list of hashes is a table of seal format 2** | Chosen. It is already SHA-256s end to end, so a wrapper of the source serves it from memory. The core is unchanged. Packs, selections, `verify` and the reuse of unchanged parts came free |
| Presume even parts until a mismatch | Not built. It would spare versitygw a `HEAD` for each part. But a presumed sum that the vault then disowns counts as a match, which a trusted one must never do |

8 MiB is not a whole number of chunks of 10,000 bytes. Shrinking the chunk to 8,192 would change the unit of `--max-reads` and of `saved` events.
So each piece ends in a short chunk, and three places convert to the vault's chunks: the count of reads, `saved` events, and the remnants that are kept of
an earlier job. I first overlooked the third. An unfinished copy of 991d55c would then have paid again for a chunk at each end of each saved run.

## The faults of the first attempt
| Fault | Now |
|---|---|
| Agents never used the hashes, as they wrap their source | The question is one of the source's `Traits` (`TestAgentsReadOnlyThePartsThatHaveChanged`) |
| A file of exactly 8 MiB is an upload of one part, and was not asked about | It is asked about like any small file (`TestAnUploadWithHashedPartsCostsAboutOneCopy`) |
| A part that failed its hash left peers waiting | Reports are heeded as under any seal, which paces them (`TestAPartThatFailsItsHashStopsEveryPeer`) |

A new test showed that an object which was replaced between its `HEAD` and that of its first part was asked about for a minute before the listing began again. That is mended.

An outside tester found two more, on MinIO. Each has a test that failed first.

- An upload whose part numbers have gaps could not be fetched without the list, as a refused `HEAD` was taken for a change. Every peer now leaves its hash untrusted (`TestAnUploadWhosePartNumbersHaveGapsIsLeftAsItWasListed`).
- After a night that parts had sealed, agents waited 15 minutes for a seal if the next version lacked a hash (`TestAgentsAwaitNoSealWhereOnlyPartsStoodInForOne`).

A second trial on MinIO found these.

- **Saved chunks were read again.** An unfinished copy made under `--faults crash`, and resumed with liars declared, kept only its whole parts. A peer read up to 741 saved chunks again, 154 of them
  its own, and the fleet 0.82 copies. A seal job now keeps the rest as borrowed chunks, since the seal judges the piece once it is whole, and a piece that fails is read afresh. The same trial reads
  no saved chunk, and 0.66 copies. A job that signs already refused what a seal job had borrowed. But a later job under the same seal would have called a piece settled if such chunks filled it
  (`TestASealDoesNotSettleAPieceThatIsMadeOfBorrowedChunks`). `TestALateSealKeepsWhatAJobWithNoLiarsHadSaved` demanded that they be dropped. It now demands that they be marked, and reach no job without a seal.
- **A peer whose list of parts had wrong sizes made another job, and waited.** The checksum vouches only for the list's hashes. A list now counts only if its sizes are the even ones that `HEAD` implies,
  and otherwise each part gets a `HEAD`. That peer now finishes. An upload whose parts only seem even costs those `HEAD`s.

The audit found that a tree with 16 or more uploads of uneven parts was never listed. Each file's task held a place in the limiter, and waited for more places to ask about its parts.
A group that runs inside a task now uses that task's place (`TestTasksThatFillTheLimiterCanEachRunAGroup`).

It also found a fourth place that must count in the vault's chunks. A read that was cut off kept whole chunks of its part, and so bought one of the vault's again
(`TestACutReadResumesWhereOneOfTheVaultsChunksBegins`).

## Measured
`bench/hashed-parts.py`: real processes, an upload from awscli 1.45, three peers in eight declared liars, and a proxy for each peer that counts bytes.
One run each, with 8 peers and 48.3 parts. Every copy was compared.

| Store and rule | Night | Copies | Shares: mean | Worst |
|---|---|--:|--:|--:|
| MinIO, quorum (3ef53098) | quiet | 4.01 | 2.50 | 2.56 |
| MinIO, seal | quiet | 1.00 | 0.63 | 0.65 |
| | `silent`; `forge-all`; `all` | 1.00 | 1.00 | 1.35; 1.24; 1.35 |
| | `dissent,withhold` | 1.06 | 1.06 | 1.35 |
| MinIO, seal, 24 peers and 96.4 parts | quiet | 1.00 | 0.63 | 0.69 |
| | `all` | 1.01 | 1.01 | 1.56 |
| versitygw, checksum | quiet | 1.00 | 0.63 | 0.63 |
| | `all` | 1.01 | 1.01 | 1.03 |

A tree of five files from `aws s3 sync` went by seal on MinIO and by checksum on versitygw, and `verify` passed. On MinIO one changed byte cost the fleet
one part. On both, finished copies of 991d55c were taken up with no data read again.

Not run: AWS itself, or 800 real peers.

## What remains
- One file with no hash puts a whole tree under the checksum rule, and so do more than 1,000 small ones. Those then go by quorum.
- On versitygw, or without `s3:GetObjectAttributes`, every peer sends a `HEAD` for each part: four million for the example.
- `mete plan --faults crash` does not ask about parts, so its rows for the other rules leave them out.
- Without `--faults`, small files are not asked about, so a tree that has some is still told to give that flag.
- Where parts give only the checksum rule, declaring liars in mid-sync still drops what the crash rule had saved, since a peer would have to sign it.
- A peer whose `HEAD`s also give wrong sizes makes another job (wrong-part-sizes-split-fleet). It now [asks again](real-clouds.md#a-description-that-was-wrong) while it waits, and joins its fleet once the store answers rightly.

## The rules in detail

S3 has no SHA-256 of an object that was uploaded in parts. If the upload asked for it, S3 keeps one
of each part, and reports the SHA-256 of those. That hash binds every byte, but true bytes fail it if
they are cut wrongly. So each peer asks for the size of every part, and then trusts it.

| The dataset | The rule, where peers may lie |
|---|---|
| Every file has hashed parts of one size, of at most 8 MiB, or fits in one part and has a SHA-256. There is a part for each peer, or the fleet has seats | seal. Each part is a piece, and the parts' hashes are the table. A new version costs only the parts that changed |
| The parts are larger, fewer or uneven, some file has no hash, or the store gives no part's hash, as on versitygw | checksum. Files with no hash go by quorum |

- `HEAD ?partNumber=N` gives a part's size and hash to any reader. `GetObjectAttributes` gives a
  thousand at once, but takes its own permission. Either way the hashes count only if they make up
  the object's, so peers come to the same job whatever they are allowed.
- A part is no whole number of chunks. The chunk at its end is billed with both parts, and is
  reported as saved once both are.
- A peer that reads the object from a web URL, or from a replica with no hashes, has another job and
  reports a `mismatch`. A seal, `--checksums` or `--sha256` takes precedence over the parts.
  Under `--faults crash`, `--rule quorum` or `--skip-weak-checksums` they are not asked for.
- `--rule seal` asks for the parts' hashes even under `--faults crash`. But the hashes of a tree's
  small files, which were uploaded whole, are then never requested, so for such a tree it is refused.
