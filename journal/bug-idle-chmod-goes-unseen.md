# Below the top folder, a `chmod` that changes no bit goes unseen (open)

**Found by** a model, from the manual's own account of permissions.

**How it shows.** The source has a file at 600, and the operator runs `chmod 600` on the copy's. When the source opens
its file, the copy's opens too.

**Cause.** Such a `chmod` leaves only a new change time. mete heeds that on the top folder alone.

**Left.** A backup with `cp -al`, or mete's own link just before a kill, leaves the very same trace on a file. To heed
it would keep those files closed for good after an ordinary fault. That was weighed on paper, and not built.

**Test.** `TestAChmodThatChangesNoBitStandsBelowTheTop` is expected to fail.
