# An object's time of writing is part of its version

**Problem.** A gateway can [keep an object's ETag](bugs/rewritten-object-keeps-old-bytes.md) when its file is overwritten.
Only the time moves, as it does when the same bytes are uploaded again. Only reading every byte tells the two apart.

| Option | Outcome |
|---|---|
| Refuse whenever the time moves | It would stop every repeated upload |
| Every peer reads the whole object | Rejected on paper. A repeated upload costs 800 peers 800 copies |
| Each member compares its share with its copy | Built first. After an edit of one chunk, two peers of three said done with the old bytes. New peers and followers compared nothing. Its note of times caused [a bug of its own](bugs/unwritten-objects-are-reread.md) |
| The same, and members tell each other | Rejected on paper. To cover crashes and liars it needs the whole protocol again, which is a new job |
| Drop the old bytes, keep the job's name, and compare times in greetings | Rejected on paper. Old signatures and farewells stay valid, and old bytes come back through a peer that calls the store by another name |
| Name the job by the time only once that has moved | Rejected on paper. A new peer has seen no move, so it never joins |
| Always name the job by the time | Chosen. It needs no memory, so every peer that sees the new time refuses the old bytes |

**Rule.** Outside AWS each object has `Written`. It counts in the job's name, the tag and `File.Same`, unless a seal or the
operator's hash names the bytes. The store's own sums do not count, as they come from the same record as the ETag.
Each read is [held to it](bugs/midsync-overwrite-gives-blend.md).

Under a seal, an object whose time has moved gets [a time that matches none](bugs/restored-object-keeps-bad-release.md). Under a list, [the facts and the marks](bugs/list-ties-old-bytes-to-new-version.md) keep the times apart.
A record of dea0d410 has no such time. Its mtime stands in, [unless that is the uploader's](bugs/reused-seal-misses-overwrite.md).

**It replaced** the comparison of shares, its count of reads, two notes of times, and the refusal of unsummed objects.

**Costs.** A file in a list takes 112 bytes, not 104. A fleet that moves to another bucket reads it again. And
**mirrored-buckets-split-fleet** is a new limit: with no manifest, peers on buckets that have their own times get
different jobs, wait, and say why. dea0d410 let them work together. We took that over a silent wrong copy.
`TestMirroredBucketsWithTheirOwnTimesShareAJob` is expected to fail, and shows that checksums help.

Where the store's hashes of parts serve as a seal, old pieces still matched them, and the peers said done. The importer
now passes over such an object (`TestAStoresOwnHashesDoNotHideARewrittenObject`).

A model tester found that a seal, which takes the times out of the version, made the same data look new. That started a
fresh count of reads (added-seal-resets-max-reads), and an agent waited for its `--hours` (late-seal-defers-begun-sync).
Both now go by the ETags unless a time has moved: `TestOnlyATimeOfWritingThatIsKnownToHaveMovedEndsTheCount` and
`TestAnAgentKnowsItsVersionOfABucketUnderALateSeal`.

The tester found two more costs, which dea0d410 does not have:

- **midsync-reupload-strands-member,** which is [mended](bugs/midsync-reupload-strands-member.md). The same bytes, uploaded in mid-sync, acted as any new release does. A member that
  started after them had another job than those that stay for it (`TestAMemberThatStartsAfterARepeatedUploadJoinsTheRest`).
- [left-out-seal-rebuys-bucket](bugs/left-out-seal-rebuys-bucket.md), which is mended.

## The rules in detail

A gateway that serves a folder as S3 may keep an object's ETag when its file is overwritten. So outside
AWS, an object's time of writing is part of its version, unless a seal or `--checksums` names its bytes.
A new time makes a new job, in which the fleet reads the object again. A read that meets one stops the sync.
A listing can lag, so unless an MD5 in its ETag checks an object, the time that it is served with counts.
mete asks for that of the 16 largest such small objects, and of the rest if one differs from the listing.
A peer also asks about the rest if a read shows such a difference, or if it waits beside peers with another job. It then moves to the job that has the served times.
If no sum checks an object, a `HEAD` confirms each read of it, where the store allows that.
A peer that finds such objects for the first time also waits two seconds, so that no later write can have the same time.
If the store has also kept the old sum, the new bytes fail it: upload the object through the store, or add `--skip-weak-checksums`.

Uploading the same bytes again therefore costs the fleet one copy, with a fresh count for
`--max-reads`. So does moving to a bucket that has other times. Peers that read different buckets need
a manifest, unless the buckets have the same times. None of this holds for AWS itself, whose ETags
follow the content.

A running `get` that meets a node with other times lists the vault again, and joins the new job if only
times have moved. For a node that is not on the roster it does so only if enough readers are still
running, and, if it is done, no follower is fetching from it.
