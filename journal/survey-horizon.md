# Looking only a little ahead for duties

Under the quorum rule a survey walked the order of every open piece, as often as every 2 s. A peer that waits for the vault begins only a few reads in that time.
So a survey now stops at 256 duties, plus eight times the reads begun since the last. A peer that does not wait for the vault still surveys everything.

`BenchmarkASurveyOfHalcyon` has 800 peers, 40,000 pieces and 300 peers silent, and calls for a survey at every chance. Two seconds of that night took 87 ms
of one core before, and 12 ms after. An estimate by arithmetic had been 400 ms. In a simulated night of 100 peers and 3,200 pieces, surveys were only 7% of the
core's time, and taking in claims was 42%, half of it in `Ledger.Settled`. That is where to look next.

A peer with more convicts than declared liars also reviewed every conviction at every step. It now does so after a new conviction, and at each tick.
That was not measured by itself, as it needs a false declaration.
