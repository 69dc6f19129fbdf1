# A stop in a second read cost that read again

**Showed.** Under `--read-twice always`, with a vault at 4 chunks a second, a peer was killed 9 s into its second reads. 24 chunks were bought a third time.
A peer that is restarted more often than one such read takes never saves that piece.

**Found by.** A tester of the core.

**Cause.** `readAgain` read into a buffer of its own, of which no record knew.

**Fix.** The first read is on the disk already, as the piece's part. Each sync now records the hash of as much of it as the second has borne out, as a remnant. The next run reads only the rest.

**Cost.** Some 50 bytes of journal at each sync, for each second read that is under way.

**Left.** What follows a chunk whose two reads differ is not kept. Nor is this record jotted down, so a kill in a slow sync still costs the second reads since the last one.
The first is the price of a damaged read, which no promise rules out. The second is what is open of [slow-sync-pays-twice](slow-sync-pays-twice.md).

**Test.** `TestAStopInASecondReadCostsNoThird` fails without the fix.
