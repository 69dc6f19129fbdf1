# After a rollback, one early peer keeps the fleet from exiting

**Showed.** Seven peers had synced one version, and all but one a second. The vault went back to the first, with its old ETags. That one peer started 45 s before the rest, said done and left.
The six got their copies, and were still running 750 s later.

**Found by.** A tester of the core. Release 0790001 has it too.

**Cause.** By reading: it still had the first version's farewells, and left once most ports had refused for 30 s. The others had dropped that record, so to them it has never finished.

**A limit.** To the six it is just what a member is that has yet to start, and to leave without such a one would strand it. Give `--linger`, or start the peers together.

**Test.** `TestAMemberThatLeftBeforeTheOthersBeganHoldsNobody` shows the wait in one core, and is expected to fail.

**Since then.** With [partners](../partners.md) only 32 peers wait, and they name the member and `--linger`. It is a safe stop.

**Weighed later, and not built:** keeping the farewells of the last few jobs. After a rollback every member would then have "finished once", though most hold the newer version and need the fleet.
One that is over ten minutes late would get no copy, which is worse than this wait. Dropping a farewell once its signer is heard in a later job does not help a fleet of over 33, whose partners differ from job to job.
