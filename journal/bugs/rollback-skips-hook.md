# After a rollback the hook did not run

**Showed.** The hook for a new release failed or was cut off, and the publisher went back. `current` was right, but the service that the
hook loads kept the bad release.

**Found by.** An outside test of 0790001.

**Cause.** The record of the old release's success stayed while the hook ran for the new one. It was also never synced.

**Fix.** The record is removed, durably, before the hook starts, and written durably once it has succeeded. A record that cannot be read
counts as none: a second run does less harm than none.

**Cost.** Two syncs of a folder for each run.

**Test.** `TestTheHookRunsAgainAfterARollback` fails on 0790001, in both its cases.
