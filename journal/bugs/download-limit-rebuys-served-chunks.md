# Under `--download-limit`, a stop threw away minutes' worth of billed chunks

**Showed.** At 50 kB/s the vault had billed 512 chunks after 4 s, and a run of 25 s could take only 125. Two such runs bought 646 chunks twice.

**Found by** a model tester, at e4c7020e.

**Cause.** The limit slowed the reading of answers. The requests had left long before, and the vault billed all that fitted the sockets' buffers.

**Fix.** A request waits for the limit before it leaves, and asks for no more than half a second's worth, in whole chunks. Its answer is read at once. Requests take turns, so that they leave evenly.
A whole file of up to 1 MiB is not split, since its headers may have a hash that only a whole answer can be held to.

A bound on the bytes that are asked for and unread was weighed too. One silent request would then have stalled all the others.

**Cost.** A low limit makes about two requests a second, and the vault's bytes come in bursts of half a second's worth.

**Test.** `TestAStopUnderTheDownloadLimitBuysNothingTwice`.
