# One Backend for each kind of vault

**Problem.** One package mixed HTTP and S3, and asked for a concrete type in five places. A new kind would have counted as safe from overwrites and flipped bits.

**Layout.** `source` picks the backend, bills reads, finds the seal and lists a single file. `web` and `s3` are backends. `rest` has what any backend over HTTP needs, and `backend` the interface, errors and retries.

**The zero value trusts nothing.** A backend that declares nothing is read twice, has each unhashed read confirmed by a `Stat`, and has its listing reported as incomplete (`TestABackendThatDeclaresNothingIsTrustedWithNothing`).
What can differ between answers is declared on the `Answer`, since one URL may redirect some files to an object store and some to nginx.

**Rejected.**
- The interface in `source`, with backends that register themselves. A forgotten import would fail only at run time. The price of this layout is `names.go`, which repeats the shared names.
- `Recheck` as a method of every backend. Only nginx's crowded folders need it, so it is a trait.
- A `List` that streams entries. Both backends compare two whole walks, so it would save nothing yet.

**Left.** `WithOnRetry` still rides in a context; it only observes.

**Tests.** They took 29 s in series on three cores. In parallel the slowest of the three packages takes under 4 s. Those of the AWS SDK's own variables run in a child process.
