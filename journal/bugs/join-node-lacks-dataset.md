# Nodes never met for a dataset that their `--join` nodes did not sync

**Found by** two model testers, on fleets in which only some nodes keep a dataset.

**How it showed.** With no roster, the nodes finished the dataset that they shared with the `--join` node, and waited without end on the other. With `--members 1` each bought its own copy.

**Cause.** A node ended the handshake for a dataset that it lacked, so nobody could introduce itself or ask for referrals.

**Fix.** Any node is a meeting place for the datasets that it lacks (`mesh/rendezvous.go`). It answers an introduction with the addresses of earlier callers, and the caller introduces itself to those in the same round.
That comes well within the two seconds for which a lone seat waits. The dataset's name used to choose the secret that judges a caller, so such a call names its secret's hash in place of a job.

Sharing one directory among a process's datasets was the smaller change. It needs a dataset in common, and has every dataset call nodes that lack it.

**Test.** `TestNodesMeetThroughANodeThatLacksTheirDataset` in internal/fleettest.
