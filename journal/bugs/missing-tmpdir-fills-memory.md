# With no usable `TMPDIR`, a listing without end filled memory

**Found by** a model tester, on load and limits, from reading the code. It then showed on the real program.

**How it showed.** With names of 64 random characters, `get` took 554 MiB before it refused the listing. 200 are promised.

**Cause.** A spool whose file failed stayed in memory, without limit.

**Fix.** It goes on in the state folder. With no such folder it gives up at 128 MiB, and reading it is an error. The
same listing now takes 48 MiB under `get`, and 174 under `plan`.

**Cost.** With no usable folder at all, a real list of several million files is refused. The message names `TMPDIR`.

**Tests.** `TestAListMovesToAnotherFolderIfTheTemporaryOneFails` and `TestAListThatFitsNowhereIsAnErrorAndStopsGrowing`.
