# Holders that could not reach the vault kept their seats

**Found by** a model tester, on nodes that come and go.

**How it showed.** Three holders were cut off from the vault, and six healthy nodes read nothing.

**Cause.** A holder raised its counter for as long as it lived.

**Fix.** A node whose reads have brought no chunk for a minute neither takes nor defends a seat. In an outage for all, seats change hands until every node has tried, and each taker may then pay for two pieces. No ceiling changes. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestHoldersThatCannotReadLoseTheirSeats`, in internal/fleettest.
