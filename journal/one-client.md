# One client for readers and writers

[The design page](../docs/design/sources.md#what-a-command-believes) has the rules as they stand. [A repository of releases](repository.md) has the earlier choices.

## The problem

Testers found 22 bugs in `publish` and `release`. Eleven came from the writers' own HTTP clients, which had no watchdog, no renewal of credentials, ten retries, and no test of an answer's form.
The others were in repairs, restores and forgets. The tests had put their faults above HTTP, so they had shown none of them.

## Requests

Writers now send through the readers' clients, and each request is repeated by `backend.Pause`. Repeating the whole call, as before, sent a large file from its start after each failure.

- **Writes cannot pass through the guard against repeated answers.** All their answers are alike, and the guard would resend a body that had been read. They have a pool of their own in the same transport.
- **Sent bytes count as signs of life, but buffers hide the last megabytes.** A write is first allowed 30 s and one more for each 128 KiB, up to 8 MiB. Asking the kernel for its queue was rejected, since a proxy's buffers hide as much.
- **Not every 409 or 5xx may pass.** With endless retries, a full store (507) or a blob with a snapshot (409) would have hung a command, so those end it. A wrong CRC and a 404 that lacks the store's code get nine more tries.

A test of each answer's form is not enough, as a proxy may answer with an empty 200. So the list is read back before the pointer is written, the pointer is read back, and the store is listed after uploads and after deletions.

If the pointer that is read back is a third command's, our own write may or may not have been taken. To apply the edit again is always safe for the data, but a paused `publish` would then undo a later rollback.
So an acknowledged write is believed there, and `publish` and `--forget` check that the later state bears theirs out. The first version had `--forget` repeat its write until it read its own epoch. The search of every order then never ended, as two forgets can do that to each other for ever.

## Damage or outage

MinIO answers 503 for a rotten object, as it does when it is busy. A failed read therefore counts against an object only if the start of a listing then succeeds at its first request. A listing is the witness since no page can pass for one.
Data is given up after three such failures, which costs at worst an upload. A seal, an index or a catalog gets ten, over about a minute, and the list is never given up.

## The order of lists

| Option | Outcome |
|---|---|
| A number in the text alone | A publisher that may not delete leaves two lists a night, and each `publish` would read them all. |
| A new form of key | Older nodes would refuse the pointer. |
| No number, and a list is later if it has an unknown release | It cannot order repairs, and a forgotten unfinished release would raise a false alarm. It is kept for lists with no number. |
| The number in the text, and in the key in place of the epoch | Chosen. A listing shows the order, and older nodes read on. |

A list that is exactly one ahead cannot be told from a killed command's. So [a finished command numbers its list once more](bugs/backup-in-publish-drops-release.md).

## FUSE

To refuse FUSE would have broken a use that the manual shows. Having writers finish each other's renames fails in the same way as deleting each other's files. So there the claim is a lock.
A command that is killed within those few calls leaves a file that the operator must delete, and the next command names it.

## A full disk

The old catalogs are room that `--forget` can take, since their loss costs only uploads. They may be smaller than the list, so a folder also has a reserve, of 32 KiB and twice the list. [XFS needs 2 MiB more](bugs/full-xfs-cannot-forget.md).
Always beginning the epoch with no catalog would have been simpler, but a publish beside the forget would then upload everything.

## Costs

- **Format.** e4c7020e reads a repository that this build has changed, and refuses to change it. The list has `number`, and the pointer may have `ordered`.
- **Requests.** A `publish` or a `--forget` lists the store twice. Each write of the pointer adds one or two reads, and each command one write of the probe.
- **Time.** Three alternate runs each, of 260 MB in 301 files, on four shared cores:

| | e4c7020e | Now |
|---|---|---|
| `publish` to MinIO | 1.25 to 1.43 s | 1.12 to 1.34 s |
| `publish` to a folder | 0.57 to 0.61 s | 0.56 to 0.60 s |
| A rollback on MinIO | 43 to 44 ms | 48 to 58 ms |

- **Availability.** A command with a wrong address now warns for ever, as a node does.
- **Tests.** The extra reads took the search of a publish and a forget from 3,722 orders to 26,714. It now makes the checks of a write of objects straight after that write, which gives 5,728, and random orders still separate them.
