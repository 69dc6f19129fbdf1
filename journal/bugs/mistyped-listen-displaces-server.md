# A mistyped address stopped the run that served the output

**Found by** a model tester, on the hand-over between runs of `get`.

**How it showed.** A second `get` with `--listen 7946` took the output over and then failed, so the fleet lost
a server.

**Cause.** Addresses were first parsed when they were bound, after the take-over.

**Fix.** `tryAddresses` binds `--listen` and `--metrics` before the take-over, and puts off only "address in
use".

**Test.** cmd/mete/testdata/get-handover.txtar.
