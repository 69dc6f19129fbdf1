# A rerun after a late seal found the disk full, though no byte had changed

**Found by** a model tester, as an untraced lead: it failed in 7 runs of 40. That script was not kept, so a model wrote another.

**How it showed.** Three peers had room for one and a half copies. A seal came after two were done, and all were run again. The
40 trials varied the files' sizes, the seal, the faults and how the first runs ended.

| The seal | Trials | Disk full |
|---|---|---|
| Has the vault's times | 21 | 0 |
| Is made from a copy with other times, of files over 1 MiB | 5 | 0 |
| The same, of smaller files | 6 | 6 |
| Follows a `touch` of the vault's files | 8 | 8 |

**Cause.** A file of up to 1 MiB whose time changes was always copied, since a link would share its time with the copy in use.

**Fix.** If the disk has no room for a second copy, `get` treats it as it does a large file: it links the file, and sets its time just after the switch.

**Cost.** On such a disk those files have their old times for a moment, and are read once more.

The last row is no bug. Those files have new ETags, so they are a new release, which needs room beside the old one as any does.

**Test.** `TestASmallFileNeedsNoRoomForANewTime`, which failed before. Three of the six trials were run again, and passed.
