# When two files are the same

A version proves that a file is the same only if it changes with the bytes, and sealed bytes are found by their roots. Model testers found
sixteen places where e4c7020e guessed instead. `Judge.relate` now decides for every source of saved bytes.

## A ctime holds only within one mount

`fdatasync` makes a write durable without its times, so a power cut can leave new bytes under the old ctime. Nothing on the disk shows that afterwards.

`tripwire.MountOf` names a mount by the boot ID and the inode number of the file system's folder in sysfs. The kernel's mount ID would not do, since it differs
in each mount namespace, and systemd gives a service a new one at each start.

| Option for `mete vault` | Outcome |
|---|---|
| Put the mount in the ETag | Rejected. Each restart of the machine would cost the fleet a whole copy, and spoil every seal |
| Keep the ETag, and note the hashes in a cache so as to see a change after a restart | Rejected. A lost cache, as in a container, looks like a first start, and the old ETag would name new bytes |
| Add a hash of the bytes to the ETag | Chosen. It needs no state, and unchanged files keep their ETags across a restart |

The new ETag begins with the old one. So a node knows what it saved under e4c7020e's ETags with no request, and seals that have the old ETags still fit.
Such a seal cannot show an edit that a power cut has hidden, until it is made again through the vault.
That is why the first `mete seal URL --reuse` after the upgrade reads every file: old hashes under the new ETags would vouch for such an edit's old bytes for good.

A path keeps its versions, since a server and its NFS clients must agree on them, and so must a seal. The mount is instead part of each fact's evidence.
A fact of an earlier release has none, and counts if it was gained since the machine started, and only in the first mount that a later run notes in the log.
One such note was chosen over restating each fact, which would write the log anew and leave the old facts in kept versions.

**Costs.** `mete vault` reads each file of a local disk once after it starts, before it first lists or serves that file, and again when the file changes. It hashes on all cores, and skips holes. On four cores the first listing of a cached file of 2 GB took 0.66 s and not 0.001 s, and that of 50,000 small files 0.35 s as before (one run each).
A `get` or an agent whose source is a path on a local disk, with no seal, reads it all again after a restart of the machine. The first publish after a restart reads every file.

**Not covered.** An NFS client cannot see that its server has lost power. [No fix is possible there](bugs/unseen-power-cut-hides-edit.md). A disk that is mounted inside a source [counts for the vault and for a seal](bugs/inner-disk-hides-edit.md), but for a node only a restart of the machine does.

## Bytes that only a hash has led to

A list of checksums can be older than the files. Bytes that are taken from another name or folder because they have the listed hash are therefore not known to be those of the file's version.
Such a file is marked, the mark reaches the node's neighbours ahead of any piece, and the file's facts count only beside a hash or a seal. A node's own reads count as before.

A mark for each file would have a rename of a million files send a million marks to each neighbour. One mark for the whole job [never ended](bugs/one-rename-taints-later-syncs.md).
So the names share 1,024 marks. After a rename of thousands of files, a sync that drops the list still fetches nearly all that its node had from peers since.

## No guesses where roots will do

Under a seal the import used to take an unfinished job's file of the same name and size as a guess. That wrote over bytes which a rotation wanted elsewhere, left provisional pieces
that a restart could not account for, and filled the log with retractions. A fact about another version is now unrelated if it has the job's own kind of root, since the seal finds such bytes wherever they lie.

Dropping every guess was tried by a reviewer, and failed four tests: bytes that were cut differently, or read in part, have no root to be found by. Those remain guesses, and are copied and not linked.

If files take each other's names while the piece size changes too, an unfinished sync keeps only the pieces that it has whole in the new cut.

Retractions are joined and searched by offset, but one is still kept for as long as a file has its name. To drop it safely would take a pass over every kept version's log.

## Lent files

`--reuse` hashes each file of a wanted size once. An agent's other datasets are looked at for every release, so there the search by size is bounded at four files for each that is lacking.
One piece could rule a file out more cheaply, but the seal's table has not come when the import runs.

## The history after a rollback

Comparing only with the current release would have left the canaries of a roll-out with no hints, and a publisher who never switches with hints from the first release alone.
So a seal gets two changes, if the current release is among the last nine. The format only gains fields.

## The test of the whole kind

`TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve` now also draws rotations, stale lists, `--reuse` and early restarts, from a second stream of random numbers, so that the recorded sequences stay as they were.
Its first 300 seeds found that a stale hash could still prove bytes that an earlier seal had saved under the same name. `Judge.Stale` now rules those out too.
The next 400 passed. One of the 250 after those showed the same where only an unfinished job's list had the hash, so that list now counts as well.
They also showed that a run whose list is stale reads some saved chunks of other files while it looks for the cause. The model does not hold that run to the meter.
