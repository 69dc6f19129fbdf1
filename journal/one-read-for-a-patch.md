# One read for a patched piece, or none

**The problem.** With 1% of the pages of a file changed, 70% of its pieces of 960 kB are touched. A node read the old bytes of such a piece up to four times: to draft or decode it, to compare it
with the twin, to encode it, and in the last pass. A night of 500 MB read 1,217 MB and took 11.8 s, where the floor is 4.1. With no seal, an insertion took 19 s for a floor of 13.

The figures are from three agents on XFS disks of 125 MB/s. Each is one run, on three cores of a loaded machine. [The measured nights](later-nights-at-size.md) have the final ones.

## What each change gained

| Change | Night | Before | After |
|---|---|---|---|
| One direct read of a piece's place, a *look*, serves to build it, to find the blocks that differ and to encode it | Scattered pages, with a seal | 11.8 s, 1,217 MB | 8.6 s, 927 MB |
| The look is also the check of the blocks that stay, and the pass leaves the disk to looks | The same | 8.6 s | 5.2 s, 525 MB |
| Both | Scattered pages, no seal | 11.5 s, 1,188 MB | 4.9 s, 528 MB |
| The reader encodes a piece while it is in memory, tries its neighbours' shifts before any index, and samples the base a quarter as often | 1% inserted, no seal | 18.6 s, 282 MB sent | 14.3 s, 175 MB. The pass's timing is in this too |
| Changed blocks travel with a proof | Scattered pages, with a seal and `--fresh` | 3.8 s, 386 MB | 2.0 s, 159 MB |
| The same | With no seal | 4.5 s, 441 MB | 3.5 s, 257 MB |
| A file that has only a new name is taken unread, and its clone inherits its checks | A tenth renamed, with a seal and `--fresh` | 1.9 s, 171 MB | 0.3 s, 1 MB |
| A release's changed file is not read as a guess | 1% of 200 MB overwritten, under `--release` | 7.0 s, 835 MB | 2.5 s, 214 MB |

The last was found on a cluster. The rig uses a seal and no repository, and in a repository a changed file has another object, which hid that it had been replaced.

## The proof

Even one read of each touched piece takes 2.8 s, and the target under `--fresh` is 2.4. A piece's root is a hash of all its bytes, so three ways were weighed.

| Option | Outcome |
|---|---|
| Smaller pieces | Rejected. They cost every first copy processor time, and a change of size costs a whole reading |
| Keep a hash for each 16 kB of the copy | Rejected. It is 0.2% of the data, and every path that hashes a piece would have to give them up |
| Write the blocks blindly, and let the last pass judge | Rejected. Under `--fresh` no pass reads the piece, and a liar could make a disk seem bad |
| The sender supplies the hashes between the changed blocks | Chosen. It costs about 300 bytes for each change, and nothing is stored |

BLAKE3 is a tree. The receiver folds the sender's hashes into the part of the digest that it remembers for the old piece, which shows that they are true of its own disk. It then folds them with the new blocks, and holds the
result to the seal. A proof that does not fit costs one read. The form is used only under `--fresh`, since it sends whole blocks where a delta would send a few bytes.

The piece's first reader still reads all of it. That is a third of the touched pieces in a fleet of three, and almost none in a large one.

## Publishing

`mete publish` uploaded all of a changed file. The seal's runs say where the old object has each part, but they are only hints, and the old object may have rotted. So S3 copies a part, and the copy stands only if its ETag is
the MD5 of the new bytes. An edit of seven bytes in 26 MB uploaded 9.3 MB to MinIO and to versitygw, which is one part and the tail. MinIO copies no part into an upload that has CRCs, so such an upload has MD5s instead.
A folder on XFS clones the old object, compares it, and wrote 3 MB. Google cannot copy a range, and Azure needs the source to be signed, so both still get the file whole.
