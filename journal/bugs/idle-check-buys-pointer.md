# An idle agent pays a chunk for each check of an unchanged pointer

**Showed.** Four idle agents under `--release current` were billed 44,000 chunks a day. [`mete plan` now counts those](plan-omits-idle-bill.md).

**Found by.** A model tester, at e4c7020e.

**Cause.** Each check reads the whole pointer, and does not ask whether it has changed.

**Open.** A check should be a conditional request. That must stay safe on servers whose ETag can miss a change within one second.

**Test.** The case `idle-check-buys-pointer` of `TestNothingIsBoughtThatTheFleetHas` in internal/fleettest/nightly is expected to fail.
