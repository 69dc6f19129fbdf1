# The rebuilt data path, tested from outside

A tester who wrote none of it tried the changes since 5224fb4, on 32 cores at a load of 170 to 570.

## Mended, each with a test that failed first

| Fault | How it showed | Mend |
|---|---|---|
| On btrfs, one flipped bit in a kept file of a changed pack ended the run, if it came before the changed file | By hand, 2 of 4 trials; then 0 of 4 | A kept file that stays unreadable on a disk that answers is given up |
| If it came after, the missing file hid its error, so an outage of the disk had unchanged files read again | 16 files in one random trial and 2 in another, each in a run whose file system was then stopped. The cause was inferred, and then shown by a unit test | A pack's read returns the error that tells least |
| `reused_bytes` left out the unchanged files of a changed pack. They were not read again | P26, in 11 of 99 fleets | They are counted. So is one that later turns out to have rotted, and `copied_bytes` may count them too |
| One kill left a lone peer waiting under `--max-reads` with 5% to spare, where 991d55c finished. The least window was 16 pieces, which had grown fourfold | 20,000 chunks: its count ended at 21,536; now at 20,384 to 20,480 | That window is bounded in bytes |
| Latecomers that came together read their parts, though the fleet had everything. Each saw another at work, and began after some 40 ms, before any claim had come. The first tick used to leave time for those | `TestThreeNights`: 70 to 592 chunks, against 57 to 103 at 5224fb4; now 59 to 114 | A finished neighbour makes a peer look around for a second |
| A peer at its ceiling blamed a slow disk for ever, if the disk was slow just then | `TestAGetThatCannotPayForASealWaits`, under load | The hidden reason follows |

large-pieces-pass-memory showed too, with 278 MiB on ext4. The author of the disk path mended it.

## The outside checks

- The promises: of 99 fleets from seed 411897000, 11 broke P26 and no other. With that mended, none of 70 from 412717000 broke any. That run came before the other mends.
- The edge cases: 11 of 11 hold. The faults found in 991d55c: 43 of 43 hold.
- The known bugs: 91 hold, two show (the one above, and quorum-reads-many-shares), and four could not tell, but held at a second run.
  liar-jams-rate-limits had found the machine too busy. fuse-disk-never-synced had stood at 100% for a minute, just when two other tests stalled on the same disk.
  That was not traced. Its second run was in memory, and 546 small runs on ext4 and FUSE did not stall. The other two no longer compiled:

```diff
# junk-claims-freeze-peer/busy_test.go
-dataset.Checksum{Algorithm: dataset.SHA256, Sum: hex.EncodeToString(sum[:])}
+dataset.NewChecksum(dataset.SHA256, hex.EncodeToString(sum[:]))
# seal-pages-pass-ceiling/ceiling_test.go
-func(dataset.Hash) bool
+func(int, []dataset.Hash) bool
```

## Trials

66 random fleets of one to three peers played 194 nights against nginx, with `get` and `agent`, on ext4, XFS and tmpfs. They had 276 MB in large files, or 4,000 or 60,000 small ones.
Files were edited, renamed, touched, added and removed between nights, and some first nights and seals were those of 991d55c or 5224fb4. There were 314 kills, 357 power cuts, 643 bits flipped under the file system and 133 full disks.
No copy was wrong, none hung, and no older copy's bytes or times changed. But for the second row above, nothing saved was read again, except within a piece's length of a flipped bit.

These held too: files overwritten in mid-pack (8 trials), users' edits with `--force` and power cuts (78 files), redirects that expire or move (7), and a program that reads or maps the file during direct writes, or rot late in the download (48).

Left as they are:

- A file that has rotted and has a hard link is set aside, as if edited. So is one that rots just before an upgrade.
- An upgraded agent's finished version keeps its old times until the next release.

## Changed fault tests, read again

- `TestADiskThatKeepsLosingAPieceEndsTheRun` **is weaker.** It lost the case of a page cache that differs from its disk, which mete no longer notices. docs/design/verification.md now says so. It has since been mended: see [cached-pages.md](cached-pages.md).
- The lab's wait for convictions demands the same number. It no longer demands them before the last `done`.
- `TestARedirectThatMovesInMidReadIsNotBlended` keeps its assertions. Only its trigger changed, since reads now bypass the redirect.
- The simulator's new excuses and credit apply only to followers and seats. One change is general: a heartbeat on a visit no longer marks a neighbour as in need.
- `TestLongPiecesGoInSlices` no longer demands an order, `TestCosts` allows a second read and write for edge blocks, and `TestNothingIsLeftToReadAtTheEnd` gave way to tests that allow 5% more reading.
- The rest follow renamed interfaces or new formats, or are stricter.
