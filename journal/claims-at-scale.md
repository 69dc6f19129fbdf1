# What claims cost at 800 peers

## The problem
`three-hundred-liars` was not done after 175 s, where the limit is 139. On 32 cores the processors were full for 45 s, and peers held 10% by then. A profile put 26% in walking
reader orders, 19% in signatures and most of the rest in the ledger. Worse, it fed itself: a peer behind with its notes took the others for shirkers, and read and signed
in their place. The worst peer read 43 shares, against a limit of 28.

## What changed
These went in together, so we know their sum and not their parts.

- The search for a quorum stopped only when the claims needed passed the claims *and convicts* seen. With 3 in 8 convicted, convicts grow almost as fast as the need, and each
  search walked hundreds of ranks. It allowed a whole quiet quorum of slack on top, and now allows 8. (The run below stopped by the claims alone, which missed a quorum that the ledger's naive twin finds.)
- The heads of long orders are kept instead of derived again.
- A peer signs at the end of a stripe, since part of one settles nothing; and large fleets have four stripes rather than eight.
- All pieces are surveyed every 1.3 s at this size, not twice a second.
- A peer that is behind with its notes marks no shirkers.

| One run each | Time over floor | Worst reads | Processors busy |
|---|---|---|---|
| Before | not done at 110 s, when it was stopped | 43.4 shares | 67% |
| After | 1.26 | 20.5 shares | 47% |

## Wrong guess
That signatures were the cost, as the design warned. They were a fifth. The larger part was our own loop, whose bound had been reasoned out for a night with few convictions.

## An exit that we have not explained
In one run of `65ce0c8`, on another machine, 263 of the 500 honest peers exited with status 2. Their logs were not kept. Two whole runs before and after it held, and so far no run of the first 20 s, where the
convictions come, has shown it again. Reading the path of a conviction found no panic.

One guess is that the machine ran out of threads: each conviction wrote its evidence on a goroutine of its own, hundreds at once, and a write that blocks takes a thread. Those writes now go one at a time. But our machine
peaked at 8,000 threads before the change and 6,700 after, of 32,768, so this is a guess and not a fix. The next step is to repeat the scenario on fresh machines, keeping the logs.
