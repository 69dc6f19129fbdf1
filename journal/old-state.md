# Taking up the state of earlier releases

**The problem.** Five releases recorded that a piece was settled, and kept some thirty kinds of mark that said when not to trust it. [The log of facts](facts.md) trusts
only what a fact shows. Whatever users stored must open whole, with no saved chunk read again, and an earlier program must not harm the new state.

## The importer

`legacy.Convert` reads each old job in a state folder, and adds the facts that its record can show. It is the only code that knows what the marks mean.

- **It only adds.** The old records stay as places where bytes may lie, and go with the next publish, long after the log is synced. So no step needs an undo.
  The first plan moved the old stages into a spare folder and removed the records. That needed a journal of its own.
- **Old jobs get negative times.** A retraction covers what is no later than itself, and the log's clock starts at zero. To number the old jobs from the
  present clock would let a second conversion, as after a restore, bring back a fact that had been retracted. `note-converted` thus only saves time.
- **It hashes nothing,** but for the own chunks of a mixed piece and for a pack whose list of roots is lost.

| The old record has | It becomes |
|---|---|
| A piece that votes settled | `Voted`, with the job's liars and risk |
| The same, in a job that took over pieces from small quorums | `Voted` and `SeedUnproven`, so a large fleet with no hash votes once more |
| An own read that waits for a quorum | `Read` alone |
| A provisional piece, a read that was taken back, an unjudged repair, or a piece that may have lost its marks | A guess, which only a hash or a seal can make sure |
| A failed checksum, a misfit, or too many liars | A retraction |

`marks_test.go` has the whole table.

**Who made a read.** a45b5564 kept one note for all of an output's jobs, and replaced it when another member was given the disk. A read gets that name only if the job's journal
is newer than the note, or the job is the one at work, whose reads that release dropped at such a change. A read that was imported and has had no quorum gets no name.
It is known by the order of two marks: a running job wrote "waits" and then "read", and an import wrote them the other way round.

## Checked across the upgrade

The seeded sequences of `paid_once_test.go` were split. a45b5564 played the first one to three runs, and this build the rest, on the same disks and under the same rule for the bill.

| Of 619 sequences | Cause | Outcome |
|--:|---|---|
| 12 | Reads under the crash rule name nobody, and a later quorum job needed them as votes | Stays. To count them would let a copied disk vote twice |
| 4 | A direct job under a seal had marked own reads as borrowed | Mended |
| 2 | Every archived job's reads were given no name, which was the first design | Mended by the note's time |
| 1 | Seed 56 read one to three chunks again, in a file that had changed after an unfinished sealed job | Mended. A job's "forget" mark was first suspected. The cause was that guesses were ranked by their place in the log, and the conversion writes all jobs' facts in no order. They are now ranked by the log's clock |

No sequence ended with a wrong copy. The rig needs the old source tree, so it is not in the repository. `cmd/mete` syncs on from recorded states of each release instead.

## Keeping earlier programs out

`lock` is now a folder, and the lock is `lock/format-2`. All five releases open `lock` as a file before they change anything, under `get` and `agent` alike, and stop with `lock: is a directory`.
That message is not ours to word. A later format will use another name in that folder, and this release then refuses in plain words.

| Also weighed | Why not |
|---|---|
| A job record that old programs cannot parse | They take it for damaged, archive it, and remove it at their next publish. The record has a new format line all the same, in case the lock is deleted |
| A link in the lock's place, whose target is a message | Tried. They print "too many levels of symbolic links", and not the target |
| A folder with no name that they know | They advise moving it away, and a45b5564 does so itself |

## What still knows of old formats

`verify`, `status` and `plan` read an old state without the lock, and so cannot convert it. The decoders of an old job's head, of old receipts and of two notes therefore stay beside the
current ones, in `depot`, `store/upgrade.go` and `intact`. Old permissions and rollbacks need the live disk, and are read in `store/withheld.go`, `agent/access.go` and `agent/upgrade.go`.

## The outside checks after the redesign

The 97 checks of old bugs were run twice on three busy cores, just before and just after the log of facts landed. None needed porting: those that know state files, or lay Go tests over a package, ran as they were.

| Check | Result |
|---|---|
| 92 of them, with the two that step back to d013375 | Hold |
| late-seal-deletes-copy | Held in the first run. In the second it showed, with "the late peer is not done". That was not traced, and 17 more runs of that night held |
| quorum-reads-many-shares | Shows, as on a45b5564 |
| The two that need Slurm | Could not be run, as `slurmd` found no cgroup file system |
| disk-damage-is-published | Could not tell, since it may open a log before the shell has made it. A copy with the line below holds |

```diff
+: > events1
 for peer in 1:mnt/copy 2:copy2 3:copy3; do
```
