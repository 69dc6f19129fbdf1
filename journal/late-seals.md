# A seal that arrives late

2027-01-05. A peer that meets another job asks the vault about the seal, and moves over with its saved pieces. This stands.

**Problem.** The seal is part of the job's name, and is now written after the upload. Peers that start before it and after it count each
other as crashed. Three and two of five waited for good (`TestALateSealDoesNotSplitTheFleet`, under `get`; agents already looked again).

| Option | Verdict |
|---|---|
| Leave the seal out of the name | The rule and the pieces differ with it, so the two groups would share nothing |
| Latecomers join the unsealed job | A liar could then talk a peer into a quorum's bill |
| Everyone polls for a seal | Requests all night, for an event that matters only once somebody has seen it |
| Ask on meeting a stranger (chosen) | The claim is not parsed or believed. It prompts one HEAD, and only a changed ETag prompts a listing |

The core reports each stranger once, so liars buy one HEAD each, at most one a second. After the first, the gaps double.

**Peers that are done move too.** Otherwise a single latecomer would be alone in its job, and wait.

**Keeping what was paid for.** Opening a job clears the last one's state. So the saved pieces are first inherited by a second output in the state
folder, and from there by the new job. That reuses the agent's code for new versions, and a crash in between leaves one of the two.
Pieces that were half read, or not yet settled, are lost.

Inherited pieces used to count as settled. Under a new seal, one that differed would have been blamed on the seal. They now
come in as provisional, and the table settles or drops each. With one bit changed under an unchanged ETag, 5 chunks of 100 were read again.

**Measured,** with 40 processes, 40 MB and a vault that gives each 100 chunks a second. The seal appeared two seconds into a quorum night, and one more peer
started. The other 39 moved within 0.13 s of each other, and ended at 311 to 339 reads, of which some 220 were spent before the seal. The latecomer read 100, its own part.

**The agent** waits 15 minutes for a seal if its last version had one. That figure is a guess at how long sealing takes. The first version waited only to avoid a quorum.
But where the seal carries the modes and links, a night without it would put a poorer tree in `current`, so it waits then too.

## The rules in detail

### When peers still list the vault

With `--seal`, a peer sends the vault only ranged GETs. If those show the server to be `mete vault`, the peer also
sends one HEAD for each folder, to learn whether that has been closed since sealing. A peer that reads nothing hears from
its neighbours that it may ask. A peer that cannot reach the vault goes by the modes in the seal. It lists the vault as well if it has
`--skip-unfit-seal` or a `--rule` that ignores the seal, or if the seal is from 991d55c or earlier
and so has no listing. A seal that was made without a URL records no ETags, so it fits no listing.
It is refused if it is found beside a tree that can be listed, or is given with a `--rule` that
ignores it.

A seal that is found beside the data is always compared with the vault's listing, because that is
the only way to know that it is stale. If the top folder gives no listing, the seal stands alone.
To spare a large fleet that listing, give that seal's own URL as `--seal`.
The rest of this page, except for the piece size, concerns such published seals.

### Piece size

One peer reads a whole piece, so a seal whose pieces are larger than two shares and a logarithm is
refused unless you give `--accept-coarse-seal`. `mete plan` reads only the seal's trailer, and
predicts that refusal. `mete seal --reuse` keeps the last seal's piece size while that is between a
quarter of the size that it would choose and twice that.

### Files outside the seal

A marker is written after the seal, so the seal does not cover it, and fits only for peers that have
`--marker`. Each peer reads such a marker twice for itself. That is why it may hold only 64 KiB,
including any copies that links make of it.

A hidden file that `--checksums` names, and that a seal made without `--from` lacks, is checked
against its SHA-256. That works for up to 100 files of one piece each. Beyond that, the seal counts
as stale.

### Noticing a new seal

A seal whose ETag is only an mtime and a size can be replaced with no sign, so a peer reads its
trailer each time it resolves the version. It reads the trailer again, at growing intervals, when it
meets a peer with another job, and an idle agent does so [now and then](looking.md#the-rules-in-detail). The
same applies to a seal that was denied or damaged. [Reuse](facts.md#the-rules-in-detail)
says how these reads are counted.

### A late seal

A seal that appears in mid-sync makes a new job. A peer that meets another peer in that job asks the
vault, and then moves over with its saved pieces and its count of reads. The seal checks those
pieces. A peer that has the whole tree works out the table from it, and reads only the trailer.

A finished peer moves too, because the latecomers need it, and so reports `start` and `done` a
second time. A `get` serves that job from the output, which it only reads. It needs room for the job's
records, and for a copy of any file that differs from the seal or that you have edited. Without that
room it warns and exits. It no longer repairs the output, but exits with 1 if it has found damage there. If the seal describes other content
than the output has, or other links, folders or rights to read and run, it exits with 1. The next run
brings those.

If an agent's last version had a seal, and going without would cost a quorum or lose modes and
links, the agent waits up to `--seal-wait` (15 minutes) for the next seal. It waits indefinitely
under `--rule seal`, or if ETags are only an mtime and a size.

### When an unusable seal stops the job

A seal that is stale, denied or damaged stops the job in the following cases. Otherwise it is
ignored with a warning.

| The seal is | And |
|---|---|
| stale | The dataset is a tree. |
| unknown, because the vault has answered its name with a server error for about ten seconds | The dataset is anything but a single file with a hash. |
| a tree's, and denied or damaged | The last seal gave the copy hidden files, links or modes. |
| a tree's, and denied | A similar name is simply not found, so a seal clearly exists. |
| a tree's, and damaged | The vault's listing may lack hidden files, links or modes. |
| a tree's, and hidden by a cache | A request with `mete-fresh` finds it. |
| for another `--chunk-size` | Its pieces are not whole chunks, and some file has no hash. |

Under `--skip-unfit-seal`, peers still fetch the hidden files that a stale seal names. Only "not
found" removes such a file from the copy, and any other refusal is an error.

A new mode or hidden file that the vault's listing does not show cannot make a seal stale, so seal
again after such changes too. A folder gets only the permissions that both the seal and the listing allow.
