# The seal's format

2027-01-05. The table travels through the fleet, and each peer reads a trailer that names the version. This stands, as format 2;
the first three paragraphs describe format 1.

**Problem.** Reading a seal is billed. For 16,000 pieces of 2,500 bytes in 500-byte chunks the table of hashes is 1,024
chunks, while a thousandth of the data is 80. Every peer cannot read the table.

**Choice.** The table travels through the fleet like another file, and each peer reads only a trailer with the hash of each
page of it: 14 chunks in that example (now `TestTrailerIsCheap`). The table comes first, so that cutting the seal's size down to
it gives an ordinary file that starts at offset 0. The footer has a fixed size, so the trailer is found from the seal's size
alone, in at most two reads that share no chunk. No other layout was built.

**What it does not do.** The seal binds the files' names and sizes, not their ETags, which the publisher doesn't know
before uploading. A stale seal over changed files of the same sizes is therefore noticed only when an honest peer reads a changed
piece from the vault, or by a checksum. If only liars read the changed pieces, they can serve the old bytes. Publishers must
seal again whenever the data changes.

What is now `FuzzTrailer` ran 2.1 million inputs in 30 s without a finding.

## Format 2: bound to a version

That last gap was real, and the premise behind it was the mistake: the publisher does know the ETags, if the seal is made *after* the
upload and *from the vault*. It costs one read of the data. Sealing a local path is gone, since it could name no version that a real
server gives. Local bytes are not used even beside a URL, as nothing would show that they are that version's.

| Question | Choice | Why not the other |
|---|---|---|
| Where do the versions go? | One hash of them all in the footer, and the full list in a manifest that peers never read | Every peer pays for the trailer. The list is for a later `mete seal` that reuses last night's hashes; nothing reads it yet |
| Is the hash over the vault's listing, or the tree that peers build? | The listing | nginx shows a link `latest` as a copy of its target. A hash of the built tree would still fit after the link was switched |
| Does it bind the path? | Only if the data is not found beside the seal | Publishers seal in one place and then rename or link. But `/latest` can be redirected to a twin while `/latest.seal` stays |
| Modes, links, hidden files? | In the trailer, as differences from the listing | Peers need them to name the job, so they cannot travel through the fleet |
| Room to grow? | The trailer is zipped JSON, and says where each section lies | Fixed fields need a new format for each addition. The example above now takes at most 15 chunks, not 14 (`TestTrailerIsCheap`) |
| The chunk size? | Not bound; any that divides the piece fits | It is the reader's billing unit, and no hash depends on it |

The footer kept its size and its first fields, so a build that reads format 1 names the format that it met.

A seal that is stale, damaged or of another format counts as absent, with a warning, where it used to be an error. Peers that only crash
now look for a seal too, and a server that answers every path with a page would otherwise stop them. A damaged trailer is read twice,
or one flipped bit would put a peer in a job of its own. What was read is kept under the seal's ETag, so an agent's looks do not pay again.

Under the direct rule there is no fleet to pass the table round, so each peer reads it whole. A rule pinned with `--rule crash`, `checksum`
or `quorum` takes the seal's modes and links but not its hashes: that is the way round a seal that is wrong.

The outside harness's `stale-seal` (24 peers, 5 colluding liars, three small changes) holds: the fleet falls to the quorum rule, at 5.7 shares.
