# `publish` opened every folder below its repository

**Found by** a model tester.

**How it showed.** A private repository inside a public one went from mode 700 to 755.

**Cause.** Each folder that was listed got the pointer's permissions before the next write of the pointer.

**Fix.** A folder gets its access under a temporary name, and never again. Only the repository's own folders are listed. See [the design](../access-as-a-side-effect.md).

**Test.** `TestNoCommandChangesWhoCanRead`.
