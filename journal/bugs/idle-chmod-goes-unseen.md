# Below the top folder, a `chmod` that changes no bit goes unseen

**Found by** a model, from the manual's own account of permissions.

**How it shows.** The source has a file at 600, and the operator runs `chmod 600` on the copy's. When the source opens
its file, the copy's opens too.

**Cause.** Such a `chmod` leaves only a new change time. mete heeds that on the top folder alone.

**Tried.** A build that heeds the change time of every file was run on a file that the source opens from 600 to 644.

| Between the two syncs | This build | That one |
|---|---|---|
| Nothing | 644 | 644 |
| `chmod 600` | 644 | 600 |
| A backup with `cp -al`, since removed | 644 | 600 |
| A backup with `tar --atime-preserve` | 644 | 600 |

**Left.** The last three leave the very same inode, so no program can tell them apart. The manual promises that the copy follows a
source that widens a mode, and a backup is plainer use than such a `chmod`. So that build was dropped.

On the top folder, a rollback misses such a `chmod` if a file is added there before the agent's next look.

**Way out.** Since no program can see such a `chmod`, the operator now says it: the line `db mode=600` in
[the overrides file](../recorded-access.md) holds whatever the source does. A recursive `chmod` that becomes a rule for a tree covers such files too.
The bare `chmod` below the top still goes unseen, and docs/permissions.md says so.

**Test.** `TestAnOverrideKeepsClosedWhatTheSourceOpens`. It replaces a test that demanded what the table above shows to be impossible.
