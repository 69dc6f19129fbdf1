# An independent review of followers, admission, seats and datasets

The reviewer wrote none of this code. The review began at 2f16f61.

## The promises

1. Under `--faults byzantine` no number of followers changes an honest node's copy, passes a member's
   ceiling or stalls a member. That includes `--liars 0` and data reused from an earlier run.
2. A viewer, or a denied or expired node, gets no data. Datasets on one port do not mix.
3. Seats keep their ceiling, and finish or fail clearly, under any crash fault.
4. Takeover and delegation spend only credit.
5. A refusal names its cause, and text files may have CRLF and byte order marks.

## Mended

Each test failed before its mend.

| Fault | Cause and mend | Test |
|---|---|---|
| **Wrong bytes.** Two datasets of one agent were published with each other's pieces | A job's ID covers no host or account, so servers that agree in paths, sizes and ETags make one job. Fixed mtimes can bring that about. A call went to any dataset with its job. A named call now goes only to that name, or to an unnamed dataset | `TestDatasetsWithOneJobIDDoNotMix` |
| **A leak.** `mete fleet deny NAME#TAG` succeeded and shut nobody out | That is how status and logs show a follower, but no certificate has the tag. It is now dropped | `TestAFollowerCanBeDeniedByTheNameThatStatusShows` |
| Under `--liars 0`, only 64 bits kept a follower's forgery from the members | A member cached a follower's recipe before the core judged it, under the first 8 bytes of its root. A forgery that matched those would be forwarded, and taken on the member's word. Such a member now encodes its own recipes | `TestARelayEncodesAfreshWhatADistrustedNeighbourSent` |
| `mete fleet trust` skipped all but the first of some joined PEM files with byte order marks | The decoder ignores a block that follows a mark | `TestPEMFilesWithByteOrderMarksCanBeJoined` |

The third was found by reading. No forgery was computed, since one takes about 2⁶⁴ hashes, divided by
the number of pieces that are hashed alike. Its test covers the exchange, and not the node's choice of
links to distrust. The cost of the further encoding was not timed.

Routing alone left two ways to mix datasets: a node whose dataset has no name, and a liar that replays
one's claims in the other. So the ID of a job under `--trust-mtime` now covers the dataset's name, if
any file lacks a hash (`TestAJobThatRestsOnMtimesIsBoundToItsDatasetsName`). Doing so for every job
would make each unnamed node give `--dataset`. Servers whose ETags are counters are kept apart by
routing only.

Two idle followers could hold all of a member's inbound lanes (by reading). Followers now get at most half.

## Open

- A lying follower can keep `mete status --wait` from succeeding, and can skew the fleet's cost and
  time of last success (by reading).
- When a file changes under a `get` with 2 or 4 seats, the nodes that read nothing more fail only
  after five minutes.

## What held

| Trial | Result |
|---|---|
| `sim --followers 24 --seed 77000000 --count 1500` | Every promise kept |
| `sim --seats --followers 12 --seed 88000000 --count 2000` | Every promise kept. Seed 88000914 took 1,238 s after its faults ended; the next slowest took 415 s |
| 27 members under a seal, with 54 followers that are all hostile. One seed each of eight tactics: stalling, wild clocks, feigned slowness, greed, dripping, a burst and then silence, all but an eighth, and withdrawn offers | 1.04 to 1.40 floors, against 1.25 with honest followers. At most 0.89 shares |
| `slow-start` and `dying`, 16 peers, 8 seeds each under the crash, seal and quorum rules | At most 0.66 of the ceiling. A slow start read at most 1.09 copies under the first two |
| Three followers that hold a forged copy, with packs and compressible data, against 1, 2 and 4 members, with and without `--liars 0`. Also after a crash-rule run among the forgers | 12 fleets with right copies |
| A wrong checksum or seal, with 1, 2 and 4 seats, and with followers under three declarations | Every node failed within about a minute, and none said done |
| Agents in 1, 2, 3 and 5 seats, with restarts, pauses and partitions | 36 nights with right copies |
| Eight real processes in 1, 2 and 6 seats, with 14 kills or pauses, after the mends | 24 right copies, for 1.03 to 1.19 copies from the vault |
| `wire.FuzzDecode`; and `FuzzHostileFollowers` with seats, `Delegate`, `Gone` and wild heartbeats added | No failure in 385,000 and 1,900 inputs. The second was still finding new coverage |
| Secrets, certificates, keys and TOML with CRLF and marks; 14 bad config files; 6 bad sources | They work, or are refused clearly. TOML in UTF-16 is refused |

Modes and times, notifications, the late agent's shortcut, viewers, expiry and trust in mid-run were
only read, along with their tests. No hostile node was tried on a lane.
