# `get` from another host said done with the first host's file

**Showed.** Two web servers had different files at one path, of one size and mtime. The second `get` read nothing, and ended
with 0.

**Found by.** An outside test of 0790001.

**Cause.** The host is no part of an object's name, so that mirrors work, and the record did not have it either.

**Fix.** The record names the host. If that changes, and only an mtime and a size say that a saved file is the same, the run
is refused until `--canonical` says which object is meant.

**Cost.** A move to a true mirror needs that flag once, and no reads. Records of 0790001 name no host, and are believed.
Peers of one job on two such hosts still take them for mirrors, under `--trust-mtime`.

**Test.** `TestAnotherHostsFileIsNotTakenForTheSameByItsTimeAndSize`. 0790001 does not refuse.
