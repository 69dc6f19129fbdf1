# One handover for `get` and `agent`

mete promises that a peer never reads again what it has saved. 0790001 kept that within one job. But a new version, seal, roster,
seed or flag makes a new job, and each command had its own way of converting the last job into the next, and then deleting it.
Whatever the conversion did not carry was lost. [reuse.md](../docs/design/storage.md#facts) has the rules that replaced those.

**Why they hold.** A job that gives way is only renamed, which takes no room and can lose nothing. A handover only adds, so it can be
cut short and repeated, and is repeated at every start. Bytes keep the record under which they were accepted, so no job in between can
weaken them, or make them seem better than they are. Unfinished jobs share a file by a link: a job writes only the pieces that it lacks,
and each record has its own roots.

**What it costs.** Up to two dead copies, where the disk has room, and one record for each change of job, until one publishes.

**What is still lost.**

- What was saved before a wrong command that runs to its end, or that needs the room.
- The beginnings of pieces and the spot checks, which were paid for but never called saved, unless [their own job comes back](bugs/wrong-command-drops-paid.md).
- Pieces that a job does not trust, if a liar's piece is written over them in a shared file, and the operator then goes back to the weaker job.

**Traps.** A file that has failed its checksum must not come back from an older job's part of it, or a new `--seed` would never help.
Remnants pass for this peer's own read, so they come only from a donor that is believed. Earlier jobs go before access is granted to the
new copy, or their links would make it read-only.

**Upgrades.** `TestWhatAnEarlierReleaseSavedIsTakenUp` starts from 18 states that the program of 0790001 wrote: `get` and `agent`, the crash,
quorum and seal rules, and a finished copy, half of one, and a second night that was stopped. No saved chunk is read again, and nothing is
set aside. They are of one peer, and 400 chunks. `go test ./cmd/mete -run WhatAnEarlier -earlier-release PROGRAM` records them afresh.

Not run: quotas, disks with no hard links, a power cut in the midst of `Inherit`, and 40 GB.
