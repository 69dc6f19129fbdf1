# The seal's format

**Problem.** Reading a seal is billed. For 16,000 pieces of 2,500 bytes in 500-byte chunks the table of hashes is 1,024
chunks, while a thousandth of the data is 80. Every peer cannot read the table.

**Choice.** The table travels through the fleet like another file, and each peer reads only a trailer with the hash of each
page of it: 14 chunks in that example (`TestHeaderIsCheap`). The table comes first, so that cutting the seal's size down to
it gives an ordinary file that starts at offset 0. The footer has a fixed size, so the trailer is found from the seal's size
alone, in at most two reads that share no chunk. No other layout was built.

**What it does not do.** The seal binds the files' names and sizes, not their ETags, which the publisher doesn't know
before uploading. A stale seal over changed files of the same sizes is therefore noticed only when an honest peer reads a changed
piece from the vault, or by a checksum. If only liars read the changed pieces, they can serve the old bytes. Publishers must
seal again whenever the data changes.

`FuzzReadHeader` ran 2.1 million inputs in 30 s without a finding.
