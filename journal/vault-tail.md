# Repeating slow requests, and coming back after an outage

## The problem

A silent request was repeated only after 20 s. When one read in a hundred waited 10 s, a sync with a floor of 4 s took 2.7 floors.
Each refused request also backed off alone, for up to 10 s. After a brown-out of 15 s the last peer began 9 s late, and the night took 2.1 to 2.3 floors
where 1.8 was possible.

## Slow requests

The options were to race a twin against the slow request, or to close it and ask again. We close it.

- A twin that loses is billed in full, and two answers would have to share one buffer. A closed request that has had no answer is seldom billed.
- An open request also holds back `saved` for its piece, and then `done` for up to two seconds.
- Closing uses the path that a cut connection already takes, so it also covers an answer that stalls or drips half-way.

A fixed timeout, or a multiple of the usual time alone, would repeat everything when a throttle's first burst runs out. So the rule asks for
evidence that this request is unlucky: a later one has overtaken it. The last requests of a sync have nothing behind them, so one at a time is repeated as a probe.
TCP finds lost packets in the same two ways.

A repeat is paid from the peer's credit, by `budget.Repeat`. An allowance on top of the ceiling would have changed every figure of `mete plan`.

## Outages

The first idea was to wake a peer when a neighbour's request gets through. But in a brown-out most peers are still listing, and have no neighbours yet.
So each process keeps one scout whose gap grows with the outage, and every answer wakes one more request. Waking all of them would hammer a vault that
allows only a few requests at once. The bound on requests also recovers faster: after 32 answers in a row it rises by one for each, and not by an eighth.

## Requests that read no chunk

A node also makes a few requests before its job, and one of them that hung held it up for 30 s. Those now follow the same rule, with one early repeat each, since a
large folder may always be slow to list. On a night with few changes a peer may have only one read, and so nothing to compare it with. The first request is therefore
repeated after a second on suspicion, once.

`TestOneSilentConnectionRetiresAllThatWereKept` expected its first request to fail after 30 s. That request is now repeated and succeeds, so the test has both cases,
and also requires the next request to be prompt.
`TestAGetThatBeginsAfterAChangeIsNotGivenAListingThatBeganBefore` holds a listing up on purpose. It now holds the repeat too, and gives it the same old page.

At first these requests had only the 0.25 s of a read, and a first listing could be repeated on suspicion. A busy machine then made needless repeats, and a listing that was merely
slow was asked for twice. So they may take a second, and only a `HEAD` is repeated on suspicion.

## Outages and the scheduler

With scheduling by deadline, the brown-out became dear: the worst peer read 1.21 to 1.26 shares and the fleet 1.10 to 1.16 copies, in four runs. Members that were turned away
looked late, and handed their reads to others that were no better off. Members that were still listing were taken for dead. With delegation switched off the fleet still read 1.03 and 1.12 copies.
So the core is now told of an outage. Having only the helpers refuse brought the fleet to 1.00 copies, but left the worst peer at 1.01 to 1.23 shares, since a member that has just started has seen no outage.
Having the late member wait for evidence too brought that to 0.71.

## Results

These are from the outside harness, with 24 peers on four shared cores and new seeds. Times are in floors.

| Night | a45b5564 | Now |
|---|---|---|
| `vault-long-tail` | 2.21, 2.23, 2.62 | 1.19 to 1.25 in seven runs; 1.00 copies |
| The same, but 1% of answers drip | 2.28 | 1.20 |
| `vault-brown-out`, where 1.85 and 2 s are allowed | 2.04, 2.07 | 1.83 to 1.87 in six runs, and 2.00 in a seventh, which missed; 0.71 shares |
| No fault | 1.07; 1.00 copies | 1.09; 1.00 copies |

By themselves, before the scheduler changed, repeats gave 1.27 on the first night, and the scout gave 1.77 and 1.80 on the brown-out. The seven brown-outs ran three or four at a time.
The cause of the miss was not found. In three other runs every peer had started within 0.7 s of the vault's return.

## An open fault: first nights on slow disks

Three peers on disks of 125 MB/s paid for up to 61,128 chunks of 50,000, where a45b5564 paid for 50,008. The repeats are not needed for that: without them one run paid for 54,424.
With delegation switched off, two runs paid for 50,008. Neither keeping the reads that are under way, nor leaving accepted reads with their helper, removed it.
The next thing to try is whether a helper's answer waits behind its disk until the request has expired, so that both read.

## Repeats on a busy machine

Under a load of about 500, a lone peer in `TestNoBadBlockInAFinishedCopysStateCostsAVaultRead` twice read 21 to 23 chunks for 15, and a quiet fleet in `TestPlanIsBorneOut` made
1.12 times its forecast of requests. Repeats are the likely cause, though that was not shown. A peer that reads everything now makes none, since they took it past its ceiling.
No peer makes any for ten seconds after its own timer has been late. The figures above were taken before those two rules.

Both faults were later traced and mended, and the rule for late timers was dropped. See [paying-twice](paying-twice.md).

## The rules as first built

### Slow requests

A request that is far slower than the others is closed and made again, from its first missing chunk. All of these must hold:

- It has taken eight times as long as the latest request, and as three quarters of the last sixteen, took to get as far. Time spent
  waiting for the disk does not count.
- It has waited 0.25 s for its first byte, or has been answered for a second. Both times double when a repeat turns out no quicker.
- A request that began well after it has already ended. If nothing else is moving, one request at a time may be repeated without that
  evidence. So a throttle or a full link, which slows all requests alike, causes next to no repeats.
- The vault has not answered 429 or 503, or named a time to come back, in the last ten seconds. Nor has this machine been too busy to keep a timer to within 50 ms.
- The peer has made no more than four repeats, plus one for every sixteen requests.
- The budget agrees. A repeat is counted in full and [spends credit](../docs/design/protocol.md#the-bill), so the ceiling stays where it is. Under `--max-reads`
  it must also leave room for the rest of that credit, or for the rest of the data if that is less.

A peer that must read everything, because it is alone or under the direct rule, has no room under its ceiling and repeats no read early.
Before any read has been answered, one that has waited a second is repeated on suspicion. Any other is repeated after 20 s of silence.

Requests that read no chunk, such as listings and confirmations, follow the same rule with a history of their own. They need no credit and may always take a second.
Each is repeated early only once, and a listing never on suspicion.

### Outages

Each failed request waits twice as long as before, from 0.1 s to 10 s. If the vault refused the connection or answered 5xx, and named no time to come
back, one of the waiting requests tries sooner: about every twentieth of the time that the outage has lasted, and at most every 0.2 to 0.4 s.
Each answer then wakes one more request, so the peer is back at full speed within a few round trips.
While most of its requests are turned away, and for 3 s after, a member suspects no absent member and takes on nobody's reads. It hands on its own
only once the others have shown that they can read. A 429, a `Retry-After` and a `RateLimit` are always waited out.
