# A cache fetches an unchanged tree for each look

**Showed.** Behind nginx's cache and an HTML index, an agent with `--trust-mtime` cost the vault two copies of the tree for each version.

**Found by.** A model tester, at 8665bb1a.

**Cause.** Each look asks past the cache about every unhashed file, and the cache turns each `HEAD` into a `GET`.

**Open.** To remember a file whose entry and cached version are unchanged would save that. But an entry shows only the minute, so a rollback between two releases of one minute would then mix them. The cost was kept, and the manual states it.

**Test.** `TestACacheFetchesAnUnchangedFileOnce` is expected to fail.
