# A late seal can strand a follower beside a member that has the data

**Found by** `TestNobodyIsLeftBehind`, once in several hundred nights.

**How it shows.** Most members have left. A seal is published, and the rest move to its job. A follower then stands still, though a member has every byte.

**Cause.** No piece can be served without its page of the seal's table. With over f members gone the gate stays shut, and the member has spent its credit.

**Fix.** The table only lists the hashes of the pieces, so a node that has all the data works it out, and checks each page against the trailer.
The importer did that already, but only for a copy that was finished under the same seal. It costs no read, and leaves the ceiling as it was.
`TestNobodyIsLeftBehind` has its first workload again: members that have left stay away.

**A second fix.** Under a selection the table has hashes of files that no node holds, and a page counts only as a whole.
But the ceiling already allows for every page of a short table: eight always, and twenty among 800 peers. A table for 40 GB in few files has one page.
So a stalled member that holds all its data, and has found over f members gone, now reads such a table whole (`budget/table.go`).

**A third fix.** A longer table passes the part of the ceiling that is set aside for it. But a member that had finished the same data in its last job needs none of the
part for the data. So it reads any table that fits in what is left of its whole ceiling, with seats too. We first meant to ask only that it hold every piece. But what it holds may be
last night's guesses, which the table can refute, and it would then need that part after all.

**A fourth fix.** A restart lost the fact that the member had finished. Under a selection, a note now names the data that the last job finished, and any job of other data removes it (runner/finished.go).

**Limit.** A table may be longer than the whole ceiling, if a tiny selection is scattered over a huge tree.
To put every table into the ceiling would let each of 800 peers read 32 MB for a selection of 100 MB. Finishing is promised only while at most f are gone, so the bill wins. `--overdraft` still works.

**Test.** `TestTheLastMemberServesAFollowerUnderALateSeal` in internal/fleettest, and its twins with a selection and a short table, a long one, seats, and a restart.
