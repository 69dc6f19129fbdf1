# A late seal can strand a follower beside a member that has the data

**Found by** `TestNobodyIsLeftBehind`, once in several hundred nights.

**How it shows.** Most members have left. A seal is published, and the rest move to its job. A follower then stands still, though a member has every byte.

**Cause.** No piece can be served without its page of the seal's table. With over f members gone the gate stays shut, and the member has spent its credit.

**Not fixed.** Letting any member read the whole table would raise the ceiling, and was not tried. Restarting the member with an `--overdraft` does work.
`TestNobodyIsLeftBehind` now runs the members that have left again at a late seal, so it no longer covers this case.

**Test.** `TestTheLastMemberServesAFollowerUnderALateSeal` in internal/fleettest, which is expected to fail.
