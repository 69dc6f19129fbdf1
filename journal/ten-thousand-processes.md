# Ten thousand real processes

## The question

One machine holds 2,000 processes, and there a fleet with no roster held together. The simulator says the same of 10,000, but it has no handshakes, sockets or
processors. Does a real fleet of 10,000 find its members, read about one copy and finish, across three regions with long links, while a third come late, a fifth are killed,
a tenth are paused and one region is cut off? Does a node's memory stay what it was among 2,000, and can `mete status` still sum them up?

A process needs 20 to 38 MiB, so 667 nearly fill a machine with 8 cores and 32 GiB. Fifteen of those, five in each region, are the fewest that can answer.
