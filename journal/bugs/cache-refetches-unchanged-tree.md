# A cache fetches an unchanged tree for each look

**Showed.** Behind nginx's cache and an HTML index, an agent with `--trust-mtime` cost the vault two copies of the tree for each version.

**Found by.** A model tester, at 8665bb1a.

**Cause.** Each look asks past the cache about every unhashed file, and the cache turns each `HEAD` into a `GET`.

**Open.** To remember a file whose entry and cached version are unchanged would save that. But an entry shows only the minute, so a rollback between two releases of one minute would then mix them. The sizes in nginx's index narrow that case, but do not close it. The cost was kept, and the manual states it.

Every request that would reach the vault makes nginx's cache fetch the whole file: it turns `HEAD` into `GET`, and drops conditions and ranges. So one fetch for each node and version is the price of an exact copy.
An agent's second fetch could be saved, by checking only the look that it syncs. That was not built, since a look does not know in advance whether it is that one.

**Test.** `TestACacheFetchesAnUnchangedFileOnce` is expected to fail.
