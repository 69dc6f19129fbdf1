# An agent's switch waited for the writes of other programs

**How it showed.** `TestWhatWasSavedBeforePacksIsNotReadAgain` failed now and then in CI. Its agents said `done` of 360 kB, and had not switched three minutes later.
It happened twice, and both times another program was writing heavily to the same disk. The second time that program was making a million files.

**Likely cause.** After changing the modes of more than 64 files, the store called `syncfs`, which also waits for everything that other programs have written.
The store's two other calls of `syncfs` first ask how much is waiting to be written, and this one did not. No stack was taken during the stall, so the cause is inferred from where it began.

**Fix.** This call now asks too, and syncs its files one by one if that would be quicker.

**Test.** None holds the time. The rule that chooses is `disk.SyncAllIsQuicker`.
