# `stage` unset the hosts' Azure connection string

**Found by** a model tester, by reading the code.

**How it showed.** With only `AZURE_CLIENT_SECRET` in the operator's shell, a host that had a connection string failed
with "set AZURE_STORAGE_ACCOUNT". With only the account's name there, it would have lost its key.

**Cause.** The string gives both an account and a key, and sending either half unset it.

**Fix.** A host keeps its string if it would otherwise have no account, or if it is sent only the name of that same
account.

**Test.** `TestAHostKeepsItsConnectionStringUnlessItIsSentWhatReplacesIt`.
