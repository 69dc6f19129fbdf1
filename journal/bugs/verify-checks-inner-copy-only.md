# `verify` passed a damaged copy of an agent's folder

**Found by** a model tester, on the operator's tools.

**How it showed.** A backup that `get` had made of an agent's folder was called intact with a file
overwritten.

**Cause.** `findOutput` took two of the dataset's own names for a live agent's, and checked only the inner
version, against a record that had come from the vault.

**Fix.** The record beside the path wins if it lists those names. A record that does not, such as that of a
refused `get`, still gives way. Whenever `verify` checks less than the path it was given, it names that
folder.

**Test.** cmd/mete/testdata/verify-backup.txtar.
