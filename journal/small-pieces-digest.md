# The digest of small pieces, and the cost of large fleets

## The problem
`thousand` had gone from 1.19 floors at `991d55c` to 1.42, with 32 cores 96% busy, 86 core-seconds per GB and 55 MiB a peer.
Smaller copies of it were profiled on four cores that had other work too. Each figure is one run, and runs some minutes apart differ by 15%, so compare only along a row.

The cause was the digest. Each piece was hashed as it came, and its part of the digest was kept. A part holds about a kilobyte of the piece's edges, whatever its size.
`thousand` has 16,000 pieces of 2.5 KB, which makes some 16 MB of parts a peer, and BLAKE3 ran on one chunk at a time.

## What was changed
Shares are of the profile with 100 peers, before the change. The three were timed only together.

| Change | What it did away with |
|---|---|
| Pieces under 32 KiB are hashed in the last pass, a span at a time, and share one part (`readback/small.go`) | 6% for parts and 2% for joining them, for under 1% in the pass. The collector's work had also doubled, to 4% |
| A copy under 256 MB is read back in shorter spans | Most of 2.6%, for clearing 8 MB of fresh buffers |
| A run looks for a taken offer only once it has made one | 1.3%, which `991d55c` paid too |

| Core-seconds per GB; MiB; worst peer's floors | `991d55c` | `5224fb4` | Before | After |
|---|---|---|---|---|
| 100 peers, 4 Mbit/s, 10 MB | 46.9; 20; 1.36 | | 58.0; 28; 1.25 | 49.7; 15; 1.31 (some minutes later) |
| 100 peers, 4 Mbit/s, 7.9 MB | 46.8; 17; 1.41 | 43.6; 20; 1.42 | | 41.5; 16; 1.23 |
| 250 peers, 2 Mbit/s, 7 MB, processors full | 94.5; 20; 1.67 | | | 90.8; 16; 1.55 |
| 80 peers, 16 Mbit/s, 40 MB, like `quiet` | | 18.8; 20; 1.17 | | 15.4; 17; 1.17 |

In the last three rows "after" includes `bed300f2`, which makes fewer links at the start. In the second it also had the first two trials below.
`thousand`, `slow-looks-dead` and `quiet` themselves were not run again for this entry.

## What gained nothing
- Timer slack of 10 or 40 ms for the runtime's monitor thread alone: 164, 164 and 166 samples a peer, mixed in one fleet.
- No wake-ups at all for the offer: 165 against 164, the same way.
- Pieces of 4 KB or more rather than 2: 40.9 against 41.5 core-seconds per GB with 100 peers, and 88 against 91 with 250. Both runs were slower, at 1.28 and 1.83 floors.
- Four times the price for an alarm: 1.18 floors against 1.17 on the copy of `quiet`. Alarms take 0.2% with 250 peers.

Other wrong guesses, with 250 peers: the leaver takes 0.4%, reading the roster again 0.3%, and measuring for lanes 0.2%. These peers lingered, so few partners were called.

What is left has no peak. Of that profile, the runtime's monitor is 10%, its scheduler 8%, ticks 7%, sending 17% and receiving 39%.
