# The slowest reader, and other causes of long nights among liars

2027-01-08. **Decision:** five small changes to the fast path and the pace of reads. None touches the arguments for the promises.

## The problem

Once [the lab was mended](lab-open-files.md), `attack-800` with no hash took 2.13 floors. The simulator, where processors are free, takes 1.20 with 200 peers and 1.36 with 300.
We had every real peer print its state each second, on 32 idle cores.

- No core was idle from 10 to 50 s. Each peer checks about 5,000 signatures over 380,000 claims, and the night needs 2,260 core-seconds. That alone is 1.77 floors on this machine.
- The typical peer had done its reads after 40 s. The slowest still had 215 pieces to read after 70 s, and read 7 a second where the vault allows 33. A quorum has no reader to spare, so everyone waited.

A read that takes over 0.1 s leaves the window at two pieces, unless a probe shows that more would help. A probe has two samples, and each failure doubles the wait for the next. Among 500 peers, some will be unlucky several times.
A model of that gives the same slowdown. We did not print the real windows.

## What each change gained

Times are in floors. Simulated nights are `all`, with the proportions of `attack-800`.

| Change | Measured by | Without | With |
|---|---|---|---|
| Under the quorum rule, the window of reads is at least a quarter of a quorum | A model vault that allows 10 pieces a second | 3.0 | over 8 |
| Rings pass over exposed members | Simulated, checksum, 160 peers | 1.48, 1.56; liars take 16% of an uplink | 1.47, 1.38; 8% |
| | Simulated, quorum, 120 peers | 1.10, 1.13; 1,030 signature checks | 1.07, 1.10; 720 |
| A member gets one new link a second, after twelve | The adversary's processor time, in one run each on a busy machine, with the rings' change | 132 s | 51 s |
| Those two together | Real, quorum, idle machine | 2.13; 580 s for the lab | **2.14**; 521 s |
| A congested peer divides its requests among 16 links at most | Simulated, checksum, 320 peers: the worst peer's time after the median's | 0.07, 0.25, 0.10 | 0.05, 0.07, 0.06 |
| All peers of a short job take the same steps of passes; **taken out again** | Simulated, checksum, 160 peers | 2.03, 1.50, 1.61, 1.60, 1.56 | 1.83, 1.52, 1.51, 1.61, 1.56 |
| | The same, in shares | 7.0, 4.3, 4.8, 5.0, 4.9 | 6.5, **4.9**, 4.8, 5.0, 4.9 |

A victim's 32 idle links had cut each useful one to four pieces at a time, so it ran at half its rate for a minute.
Peers that had seen a lie early went from 5 passes to 7, and the others to 6 and 8. Each half then waited for the other's claims. Common steps should have cost one needless pass on a lucky night.
But two real nights with crude forgers, of 200 and 60 peers, read 6.7 and 5.4 shares with them, for 3.7 and 3.2 before. That is one run of each on a busy machine, so the cause is not proved. We kept the lower bill.

Gossip also skips two walks over claims that could tell it nothing. They were 3% of a real profile. A simulated night gave the same result in 17.6 s for 18.1, which is within the noise.

## The result

These are `attack-800` at aff88238, on 32 cores that ran nothing else, with new seeds. None was run again, and all had 500 exact copies. The host stole the part of the processors that is in brackets.

| Under | Goal | Floors | Worst shares |
|---|--:|---|---|
| A seal | 1.5 | 1.46 (26%), 1.24, 1.25 | 1.24, 1.24, 1.19 |
| A checksum | 2 | **2.21** (28%), **2.02** (9%), 1.52 | 5.30, 6.20, 5.15 |
| No hash | 2 | **3.15** (38%), **2.33** (15%), 1.86 | 118 each |
| No hash, `bloat` | 2 | **2.12** (15%), 1.75, 1.74 | 118 each |

Every run with nothing stolen met its goal, but only one night with no hash and all attacks was such a run. There was no time for a run at half the rates.
`bloat` took 1.57 and 1.61 before the lab was mended, and the difference is not traced. The three runs with most stolen turned away 1,200 to 2,100 dials, and the others none.
A circle with seven or more liars in a row still needs a second step of passes, which brings a checksum night to about two floors. By its bill, the night of 2.02 was one. Four circles in ten are.

With no liars present and no hash, the typical peer of 800 read 15.94 shares, where `mete plan` forecasts 16.0 for the worst. The worst read **21.2**, for a goal of 17. That machine had a load of 480, which probably made peers suspect each other.
Twelve peers at 2.5 Gbit/s, under a seal, with two liars and one frozen, took 1.23 floors in one run.

At aff88238, the 17,297 simulated nights with liars from seed 930000000 on kept every promise. So did 18,609 from 910000000 on, with the common steps of passes.
That sweep had one failure among its 26,551 other nights: in seed 910028828 the check says that a dead peer was left behind by its partner. It fails at 51a01f6f too.

## Wrong guesses, and options not taken

- We expected the squatters' handshakes and the links to known liars to be what filled the processors. Removing both left the time as it was.
- Halving the wait for evidence after a pass gained 0.03 to 0.04 floors on two seeds of five. It risks a needless step, and was dropped.
- Counting exposed peers towards a quorum, as convicts are, would settle pieces far sooner on this night. It helps only against liars that all sign junk, and one damaged read would lower a peer's threshold. It was not built.
- Raising the credit on an exposure would put the passes beside the download. Junk that forges nothing would then cost four shares. It was not built.

## Two later runs

At df5a6fb0, on 32 otherwise idle cores, the night with no hash and all attacks took 1.78 floors at half the rates, with 7% stolen. The processors were still full for most of its first minute.
A quiet night with no hash again cost the worst peer **21.2 shares,** and the median one 15.8. So other work on the machine was not the cause, though the fleet itself filled the processors for 20 s.
3,730 more simulated nights with liars kept every promise at c7aa7799, from seed 950000000 on.
