# Saved bytes carry their evidence

**The problem.** Saved bytes belonged to a job. Each new release, seal, roster or flag made a new job, and `replica` worked out from two jobs'
records what could be trusted. Trust was the default and marks took it away, so a mark that was not carried over gave a wrong copy. The seeded test of
the bill failed on 5 of 400 new seeds.

**The design.** Each output has one log of facts, which outlives its jobs. A fact says that a range of one version of one file has a certain hash, and why.

- **A fact names no place and no piece.** So it is true whatever the disk holds, and it can be written before its bytes are durable, or be copied to another log
  without reading anything. Whoever wants bytes tries the places that may have them, and believes what the facts name.
- **The hash says its own kind.** One canonical hash would cost a second pass over every byte that a peer receives. A fact has whichever root its job had worked out anyway.
  A fact under the crash rule's forgeable root is marked so, and a peer's own reads get a BLAKE3 there.
- **A file is named by its listing entry, and not by a hash of it.** Whether two entries are the same version is no equivalence: a seal has no times of writing, and a checksum may come and go.
  So the judge compares entries.
- **A retraction covers what came before it, by a logical clock** that only retractions move. The order of records then means nothing, and two logs can be merged.
- **The log is two files with the same records.** The second is read only if the first is damaged, and is synced only for a retraction.
- **A job's journal is a cache of verdicts.** It says for which terms it was judged: the job, the reader, the policy and the weak checksums. A run on the same terms resumes from it.
  Any other run has the facts judged.

**Rejected.**

- *Facts as records in the job's journal, folded into the log when the job gives way.* That saves one fsync in each sync, but the fold is again a step that can forget something.
- *Writing the evidence by piece, with a second record for the files of a pack.* That is smaller, but one lost record would change the meaning of another.
- *One log for all of an agent's versions.* Pruning would have to know which facts each kept version needs. With a log beside each version they go with it.

## What building it showed

The first run of the fleet tests with the judge in place failed only tests that were marked as known bugs, since those no longer showed. The seeded test then failed 3 of its first 260 new seeds.

| Seed | Cause | Mend |
|---|---|---|
| 1231 | A finished copy of an older version failed the new hash, and the import then passed over the beginnings of pieces in every place. | Only places older than a failure with no doubt to blame are passed over. |
| 3020 | Under the direct rule two files of one size were both guesses, and the newer was wrong. | Where the table is at hand, the candidate that fits it wins. |
| 3063 | A job with hashes took over pieces whose facts had no hash, and the file was then renamed. | Such a job adds the weakest kind of fact under its own hash, so that the hash leads to the bytes. |

**A wrong guess must be cheap, since it cannot be avoided.** A seal that was made without the vault has versions that compare with no others, so nothing says whether older bytes are
still the file's. File times were considered and rejected, as a copy's are not the vault's. Under a seal, guesses are now ranked by age, and a piece that the seal refuses has only its guesses read
again, the oldest first. A hash judges only a whole file, and its failure costs every peer its own reads. So no part of a file is guessed for a hash, unless both files had that hash.

**The fleet that reused nothing of an unchanged small file** (a promise check's fleet 528736006) had a pack of two files, of which a sealed version changed one and kept its size. The import took the changed file as a guess,
which made the pack whole. So it stopped counting the other file as present, and when the seal refused the pack and a peer sent it, nothing counted as reused. `TestASealedVersionReusesTheUnchangedFileOfAnUnfinishedPack` shows it.

**A limit that was kept.** A read under a seal is not confirmed against its version. If the job stops before the table has judged a whole piece, a later job with no seal still takes that piece for a read of the
version that the seal names. That is wrong only if the vault served another version then, and has gone back since. The fourth promise owes such a piece once it has been reported as saved. A part of a piece is not taken.

**Quarantine stayed,** though the plan was to delete it. Without it, a vault that withdraws its hash makes a peer buy saved pieces again. It is now one verdict of the judge.

**Of 2,000 more seeds, 1,999 passed.** In 10660 a peer reads under a seal that was made without the vault, finishes a job with no seal, runs that again, and then moves to the direct rule under such a seal.
It buys the first run's reads again, since the second job's publish dropped the facts about other versions. The test's model forgets those reads too, but takes them up again in the rerun.
A publish now keeps the own reads that a seal's versions name, for a file of the same name and size, and the seed passes.

**Of 650 later seeds, 40002 failed.** Where a job's hash is news, no fact is proof, and each is weighed. A job with no liars then took one peer's word, but not a seal's. That showed only if damage
kept the whole file from being tried by the hash. A seal's word now counts there too.

**Seed 2331 failed in about one run of three.** A spot check was called off while its request was out, and its answer was thrown away, though the vault had billed it. Such an answer is now kept.

## Seeds 9400000 to 9401999

The seeded test of the bill had never run these. 1,998 passed with its model as it stood. Seed 7200811 had failed before.

| Seed | What happened | Who was wrong |
|---|---|---|
| 9400116 | A file was changed and then renamed, each time in an unfinished sealed job. Under a seal with its own versions, the first version passed for the newest, because facts under an old name are gathered last. The seal refused those guesses | mete. What is known under a former name now ranks below the rest |
| 7200811 | A piece of 16 chunks was damaged 12 chunks from its start. The model forgave only chunks fewer than 12 away | The model. One hash names a whole piece, so no program can tell which of its chunks is sound. Finer facts would hash every byte twice. The model now also forgives the rest of a longer piece in which the chunk was paid for or saved |
| 9400461 | A sealed file was renamed, the next sealed run was killed after 71 ms, and the last run had no manifest | The model. Only a manifest ties the bytes to the new name, and none had done so yet. The model had that rule for hashes, and now has it for seals, until some run saves the chunk again |

A second model read both corrections, and made the second stricter.

1,000 sequences that change and rename one file far more often then passed too.

Three faults that the outside checks found in the same period:

| Seed | What happened | Mend |
|---|---|---|
| 567474055 | A peer saved its own read of a pack before the seal's page had come. One file was damaged, and the page made the peer buy all five again | The core gives the depot the sealed roots when it forgets a pack, and the files that have theirs stay |
| 571931037 | The import assembled a whole piece from the peer's own reads and from bytes that only a hash could settle. It recorded the piece as provisional, and nothing of its chunks, so the peer's later read of it bought them all | The settled chunks of such a piece are recorded too |
| Variant 842142 | A small file had been read, but lay only among the parts. The import tried hashes only on files on the disk, so a job with a wrong hash took it, failed it, and forgot the read | The import tries the hash on such bytes too, so the mistaken job never takes them |

On e43d518c, 1,999 of the seeds 9500000 to 9501999 passed. In 9501315 a peer completed a piece under a hash with a chunk that it had read without one, and the file was then renamed.
No fact with the hash named that chunk, so it was bought again. A read that uses kept chunks now adds the weakest kind of fact under its hash, as the import does. The seed failed 5 runs of 6 before, and none of 12 after. 300 further seeds passed.

## The cost of a fact

With pieces of 2 kB, facts took a tenth of a peer's processor time. Each fact had its own copy of its file's entry, and the codec compared pointers, so it spelled the file out for every piece.
`Prune` also kept one sorted list of runs for a whole file, which takes time in the square of the pieces when they come in no order.
A record now names a file once, and `Prune` takes each group of overlapping facts by itself. In a fleet of 200 peers that cut the cost of facts to a third. `BenchmarkTheFactsOfAFirstCopy` holds it.

Compacting after `done` was rejected. It would save about 2% of such a run, but an agent's switch, its twin and the next job all read the log that it replaces.

## Unfinished jobs that pile up

Each release that an agent began and did not finish stayed in the archive, and every later start decoded its list of files three times. With 160,000 files that added 1.5 s for each release.
An import now removes those beyond the latest three if the job has every file of which they saved anything. The three stay because a release that comes back takes its count of reads and its seal's pages from its old job.

## What the review found

A second engineer tried to make the judge trust too much, with a seeded test in which one member's reads are damaged. It gave a wrong copy on 23 of 300 sequences, 8 of which the last release fails too.

| Find | Mend |
|---|---|
| A damaged read had been finished, and a seal had then mended it. A third job went back to the damage, as an older version's log still had its fact, under another kind of hash. | When a copy is published, facts that may disagree are held to its bytes. Those that name other bytes are retracted (`facts/displace.go`). |
| Under `--ignore-etags` a job could use a fact that its own retraction did not cover. | A retraction covers the file under both labels. |
| A write could be carried out after a refutation that the core had emitted later, and so outlive it. | A fact's time is that at which the core emitted it. |
| A refutation spared the quorums that the job had imported from an unfinished one. | It covers those of every unfinished job. |
| A retraction in the second file was missed if that was the shorter. | Both are read unless their sizes agree. |

**A lead that did not reproduce.** Facts are held to the bytes just after the publish. If the peer is killed in between, and its next run is another job, the first find might still happen.
`TestAMendOutlastsAStopBeforeTheSwitch` plays that with a hash and with a seal, and with a stop before the publish too, and all four copies are exact. That is no proof for other orders of runs.
Doing that before the publish would only move the gap, since a job that is stopped earlier has displaced nothing either. The mend is to retract a fact when its bytes are mended,
or to have an import prefer the bytes that a seal or a hash has proved.

## What is left: one staging folder

[The twin](twin.md) has since been built without these steps, and says what they would gain.

The trust rules have gone, but the archive has not. A job that gives way is still moved to `earlier/`, where it is only a place that may have bytes, and a finished `get` still serves a later job from a second copy.
So `replica`, `depot`, `store` and `facts` have about 17,000 lines, where the first three had 14,970. In this order:

1. Keep the stage when the job changes, and begin only a new journal. Import already patches a file in place, and believes no place. A stage file that another version of the file displaces needs a side folder, by its version.
2. Write loose bytes (`parts`, `jottings`) into the stage's files or that side folder when their job ends. `depot/loose.go` is the only reader of an old job's journal for bytes.
3. Move the count of reads, the seal's table and the farewells (`replica/jobs.go`) to notes of their own. `resolve/lastsync.go` is the other reader of the archive.
4. Delete `store.Archive`, `Spared`, the heirs of `Compact`, `replica/{outgoing,reclaim,supersede}.go` and `trim`.
5. Let a job run at any finished folder whose facts uphold it, with a journal of its own. That ends the second copy, the guest's notes and the agent's standbys.

## An untraced failure

`TestUnchangedFilesCostNothing/crash` failed once, under the race detector on a busy machine. One peer reused every unchanged byte, but hashed a file of 300 kB again.
That costs time, and no read or wrong byte. It did not recur in 176 runs. In 120 of those, logging showed no piece with a new root, no stamp that had moved and no record that was
too young to trust. The disk's coarse clock lagged by at most 5 ms, against the 20 ms that `intact` allows. A false alarm of the last pass's tripwire has not been ruled out.

## The rules in detail

### The journal of a job

A job's journal only remembers verdicts, and says for which terms they were given: the job, the member, the vault's host, the flags that bear on trust, and the
weak checksums. A run on the same terms resumes from it. For any other run, one of two things happens.

- If the output is a finished copy with the very same pieces, and the facts uphold them all, the new job serves it as it stands.
- Otherwise the old job's files move to `earlier` in the state folder, and the new job takes from there what the facts allow.

The files in `earlier` are deleted when a later job publishes. Until then mete removes only those that the current job does not use, emptiest first. It does so when it
needs their space, or when they add up to more than two copies of the dataset. A job also takes over the count of reads and the pages of its seal's table.

### Durability

The log is the two files `facts` and `facts-copy`, which have the same records, so that no one bad block loses any. A fact is durable before its piece is reported as saved.
A retraction is durable in both files by then. When a copy is published, the log is rewritten with only the facts about that copy. An agent has one log for each version, and
facts are copied along with the bytes.

Two jobs can have saved other bytes for one version, as when a seal has mended a damaged read. So the rewrite holds any facts that may
disagree to the published bytes. It retracts those that name other bytes, and no older version's log can bring them back.

If a record or a saved file cannot be read, the run stops and clears nothing. mete gives up only a block that keeps failing on a disk that otherwise works and,
with a warning, a published file that this user may no longer read. A damaged piece is looked for in the other finished copies on the disk before it is fetched.

Package `legacy` turns the records of earlier releases into facts, once.

### Pieces in doubt

A piece is saved before its file's checksum or seal has checked it. Until one has, the piece is **in doubt** in four cases:

- It was read only once because there was a checksum or a seal, by a peer that would otherwise
  [read twice](vault-checksums.md#the-rules-in-detail), or it may have come from such a peer. `--read-twice never` waives this.
- Its file has failed a checksum. If the piece's own job had no checksum or seal, only a later failure counts. No failure counts against a finished copy.
- Its file now has another hash, and so may have changed.
- It may have been taken from another file, by this peer or another, on the strength of a hash.

A complete file is checked at once, against the new job's checksum or else the earlier job's. The other pieces are treated as follows.

| For that file, the new job has | It takes the pieces |
|---|---|
| A seal | and checks each against the seal. |
| A checksum, and no member can be convicted, as with `--liars 0` | as settled, since the checksum will show any damage. |
| A trusted hash, and it signs | as provisional, so that only the hash or a quorum settles them. |
| Another kind of checksum, and it signs | not at all. |
| No checksum | not at all, or into quarantine. |

A failed checksum alone withholds nothing from a job that has a checksum, since that one will be tried before `done`. Under `--skip-weak-checksums`, the failure of a weak checksum raises no doubt.

A piece is **quarantined** if its only doubt is its single read or such a guess, its earlier job had a checksum, and the
new job signs nothing and has an ETag that is more than an mtime. The piece is neither offered nor read until the rest of the file has arrived. Then mete tries
the earlier checksum. If that matches, the piece is settled. If not, the piece gets its second read, and
nothing fails. The piece is also read again once the peer has gained nothing for a minute, or for
twice `--patience` if that is longer.

A hash that you gave may have been a mistake, and only you can tell. So if a file has failed your
hash, a later run with no checksum for that file neither uses nor drops what was saved before. It
stops until you give the right hash, or `--hash-was-wrong`, which restores the state before the mistake.

### What one count of reads covers

`--max-reads` and the `reads` field of `done` cover one **billing period**, which is the work on one
version of the data.

- The period begins with the first read of anything new, which may be a seal's trailer.
- Until the peer is done, it continues through restarts and through any new seal, seed, roster or
  flag.
- It ends as soon as a file is changed, added or removed. A seal that was made without the vault has
  versions of its own. When one comes, goes or changes its piece size, files are compared by name and size.
  When you change the selection, only the files that both jobs have are compared. If there are none, the period ends.
- After `done`, only the same job continues it, as when it repairs its copy or joins a late seal.
  Any other job starts at zero.

Each read is counted on disk before it is made. Without `--max-reads`, a sync counts up to a sixteenth
of the peer's part ahead, so after a kill the count may be that much too high. A read of a seal that is counted
on a full disk goes to the next job, whatever its version.

If a published seal's ETag is only an mtime and a size, mete must reread its footer to see whether
it has changed, and likewise a marker. Each such check costs one chunk. An unfinished job counts
these checks. Between jobs they count towards neither `--max-reads` nor `reads`, because a ceiling
on them would hide a new seal. `--seal FILE` needs none.

A finished peer may read a new seal's trailer, and under the direct rule its table, whatever the
last period spent. An unfinished peer with no reads left for a new seal waits, as it would for data.

### What is read again

Every run reads every file from the disk itself in [the last pass](../docs/design/storage.md#the-last-pass). A
reused file is reported as saved only once it has passed that. A sync with little or no change therefore costs each
peer one read of its own copy, unless an agent has [`--fresh`](../docs/agents.md#make-syncs-faster-with---fresh).

What reuse saves is the slower hashing. When mete computes a file's digest, it records the file's
inode, size, modification time and change time. While those are unchanged and the roots match, it
takes the file's digest and its match with a checksum from the record. `--rehash` computes them
again, as every job does on tmpfs. That matters only under the crash rule, whose roots detect
accidents but not a crafted change.

### Limits

- The piece size moves in steps of a third or a half. When it changes, or when a new rule uses
  another kind of hash, unchanged files are hashed once more.
- An agent that runs as root on a disk without clones copies every file for its twin, unless it
  has `--hard-links`. Any user copies a file whose mode has changed.
- Under a seal, a new job usually transfers the seal's table, which is 32 bytes for each piece or packed file and is
  read once by the fleet. Under the checksum and quorum rules peers still sign for unchanged pieces,
  so that a newcomer can take them.
- A seal with no [history](../docs/design/sources.md#changes-between-versions) finds an old piece only if it is whole and starts on a piece boundary. After an insertion
  of any other length, the rest of the file is read again.
- On a disk with clones, a changed file shares with its last version the blocks that stayed in
  place. Elsewhere it is a full copy, which the job makes itself if the twin lacks the file.
- Each unchanged file still costs a link and a few system calls, so 50,000 small files take about
  half the processor time of their first sync.
- A restart in mid-sync hashes what it had received, and offers each piece only after that. Its
  progress counts those pieces from the start.
