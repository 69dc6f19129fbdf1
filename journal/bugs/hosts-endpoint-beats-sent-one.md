# A host's own endpoint beat the one that `stage` sent

**Showed.** With `AWS_ENDPOINT_URL_S3` in the hosts' logins, they copied another store's object, and `stage` exited with 0.

**Found by.** A model tester, on `mete stage`.

**Cause.** Only the variables that were set were sent, so one that outranks them stayed in force.

**Fix.** `vaultVariables` groups the variables that outrank or complete each other, for every store. If one of a group is sent, the host unsets the rest.

**Cost.** None.

**Test.** `TestAHostAsksTheStoreAsTheOperatorWould`, whose rows on the endpoint, the region, the session and anonymous access fail without the fix. Azure's groups were not tried against a store.
