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

**Left.** A longer table would pass the ceiling. With seats, pages are still picked like any piece. Restarting the member with an `--overdraft` does work.

**Test.** `TestTheLastMemberServesAFollowerUnderALateSeal` in internal/fleettest, and `TestTheLastMemberReadsAShortTableForAFollowerUnderASelection`, which failed before. Their twin with a long table is expected to fail.
