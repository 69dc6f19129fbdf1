# Push or pull

## The problem
A pulled piece costs an offer and a request before it moves. Between regions that is up to 200 ms, and a tick or a beat besides.

## Pushing
Commit `64df30a` pushes. A reader sends each piece unasked to its importers and to two neighbours in turn, and an importer to two of its own. Up to there nobody can have the piece already. Beyond,
pushing would send duplicates, so the rest pull. It does this under the crash rule only.

| Seconds to the last done | Pull | Push |
|---|---|---|
| The lab's `quiet`: 120 peers, 70 to 200 ms between regions, a floor of 30 s | 33.3, 32.7, 33.0 | 33.1, 33.0, 33.1 |
| The same with 60 peers and fast links, so that the vault sets a floor of 10 s | 12.2, 12.1, 12.1 | 11.8, 11.7, 11.6 |
| The outside harness's `quiet`: 200 peers, no delay, a floor of 50 s | 55.4 | 55.0 |

The lab's pairs ran side by side, on three seeds. Reads were the same, and copies received and between regions within 0.01.

## The choice
Pull stays. While links are full there is no difference that we can measure. Where the vault sets the pace, push wins 0.4 s. We take that to be the last piece's journey, so it would be no more on a night of an hour.
For that a peer would have to accept bytes that it did not ask for. Its window would no longer protect a slow downlink, and where peers may lie it could not ban those who send them,
so there would be two ways of moving a piece to keep right. We expected push to send duplicates; confined to these hops, it did not.
