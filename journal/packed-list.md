# A packed list of files

**Problem.** [Trimming tables](many-files-memory.md) could not bring an agent with 500,000 files under 256 MiB. Heap profiles of an agent with such a release showed why:

| Moment | Live MiB | Of that, lists of files |
|---|--:|--:|
| The first night's download and read-back | 200 | 145 |
| Idle | 196 | 145 |
| A later night, while the last job still serves | 260 | 200 |
| Its import | 300 | 200 |

Only the first row's share was read from a profile. The others add a second array of 55 MiB. The collector ran 25 times a second, and scanned the list each time.

## Options

- **A mapped file behind the slice** needs no change to any caller, and was rejected unbuilt. One pass over the list maps all of it, so the peak would be a race against
  whoever unmaps it. An I/O error would be a crash, and a rotten page a wrong name. Strings outlive their list, so it could never be unmapped safely.
- **Pages in a scratch file** would give every accessor an error to return, in the core too, for 25 MiB more at this size.
- **Stopping the last job before the next is listed** would leave neighbours unserved while a release waits, and the import has both lists anyway.
- **Pages in memory,** each file written as its difference from the last, cannot fail and need no disk. This was chosen.

`dataset.List` took the place of the slice in the job, the layout, the listing and the seal's fit. That changed 300 files, mostly by a program that went by their types.
A page has 32 files. The process has one cache of 512 unpacked pages. Sizes have a column of their own, since the core asks for them in any order.
A file takes 0.25 µs in order, and 6.6 µs at random. To test the packed form, the fleet tests and those of fourteen packages were run once with every list packed, in pages of two files.

## What each change gained

The figures are for a release of 500,000 files.

| Change | Gain |
|---|---|
| Packing | A list takes 27 MiB and not 145. The first night took 174 processor seconds and not 312, on four busy cores |
| One allocation for each file's strings, and not for each page | 90 MiB, in two places that kept one name of each page. It costs 0.08 µs for each file |
| The guessed table is taken first, and then freed | 15 MiB, from the import until the next release |
| The read-ahead copies the names that it keeps | 50 MiB at a million files |
| The shelf keeps no listing | Nothing that shows: something else still has the last list during the import |

**What failed.** The last row did. Packing every list from 8,192 files on was dropped too: unpacking took over 2 s of a night of 100,000 files, which makes some fifty passes over the list.
So a lone list is packed only from 131,072 files on, and a shorter one only beside other datasets.
Giving packed lists the room for garbage that slices get, with a collection before each large table, raised the first night to 224 MiB and left the later one at 245, in one run. It was dropped.

**Time.** These are medians of three alternating runs of a sealed agent on eight quiet cores, before and after the commit that packs.

| Files | Night | Seconds | Processor seconds | Peak MiB |
|---|---|--:|--:|--:|
| 100,000, not packed | first | 4.8, then 4.7 | 23.2, then 23.2 | 184, then 181 |
| | 1% changed | 4.7, then 4.1 | 19.4, then 17.2 | 188, then 185 |
| 200,000, packed | first | 9.9, then 11.4 | 49.7, then 50.6 | 246, then 186 |
| | 1% changed | 8.5, then 10.3 | 36.8, then 40.2 | 247, then 191 |

So a list that is just long enough to be packed costs up to a fifth more time. [The manual](../docs/limits.md#memory) has the peaks for larger trees.

Unpacking is 9.5% of the processor time of two nights of 200,000 files. It is spread over dozens of passes, and the dearest has 1.5%. No one field or caller explains it, so it was left.

## The later night

After packing, a later night of 500,000 files still took 237 to 262 MiB. The guess was that its peak is the import's, as it was for a million. A profile after each collection showed a higher one,
at publishing: 168 MiB live, against 154. That night is the first whose version shares its files by links, so every file loses its write bits.

| Change | Live MiB that the profiles showed for it, at 500,000 files |
|---|---|
| The shelf's copy of the policy has no functions of the last job. A heap dump showed that `LateModes` kept the list, and `SetAside` the layout | 37, during the import |
| Files whose access is to change are noted by number, and not in two sets of names | About 19, at publishing |
| The search for missing files reads a record in batches, and the import reads only its head | 17, whenever either falls on a peak |
| The listing's last patch is applied as a stream | One unzipped listing, of 23. The zipping is now on one core |
| The import's leads and the journal's frames are sized first | Not measured alone |

In single runs with a profiler, on four busy cores, the night's resident peak was 257 MiB before, 243 with the first and the last two changes, and 226 with all.
With no profiler, on eight cores, six later nights took 220 to 222. A million files with a release fell from 480 to 322, in one run.

## What stands in the way of a million

No profile was made of a million files after those changes. At half a million, three moments each have 125 to 145 MiB live, and twice that does not fit.

| Moment | Beside one list and its layout, of 38 MiB |
|---|---|
| The next listing is made | The last listing unzipped, 23; both zipped, 25; the rest of the job that still serves |
| The import ends | Its roots by file, 17; the same as records, 18; leads, 9 |
| The copy is published | The grants of two versions and their receipts, about 25; roots of the changed packs, 14 |

The two tables of roots could go piece by piece, but a rebuilt table of the seal needs the first after the second is written. At publishing the runtime's own overhead was also about 50 MiB,
by its limit, probably in half-empty spans. A first night with a seal takes 344 MiB for a million files, and was not profiled.

An idle agent still keeps about 110 bytes for each file, as it serves its last job. A vault's own listing is still a slice until the look ends, and a seal that is fitted to one makes a second.
