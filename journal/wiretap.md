# Seeing forgeries through TLS

## The problem
Under the quorum and seal rules an honest peer must relay no forged byte. The simulator checks that in small fleets. The lab's relay sees only TLS, so with 800 real processes nothing did.

## Options
Only the last was built.

- *Senders log what they send.* That is a peer's word about itself, on which no verdict of the lab rests.
- *Only the liars log what they are sent.* Honest peers would run as plain `mete get`. But it misses all that passes between honest peers, and a convicted liar is sent nothing.
- *Every receiver logs.* With `"wiretap": true` honest peers run as the hidden `mete-lab peer`, which is `get` with a tap in front of the core. For each piece that arrives, wanted or not, the tap writes the sender, the
  bytes' place in the dataset and their plain SHA-256. Afterwards the lab hashes the same bytes of its own data.

The tap trusts the job's layout, the seal's trailer, and the mesh's word on who is at the other end. It does not see a piece that was cut off on its way.

## That it can fail
| Run | Forged pieces from honest peers | Verdict |
|---|---|---|
| 12 peers, 3 serving wrong bytes; quorum and seal | 0 of 701, and 0 of 3,325 | holds |
| the same with a planted bug: pieces not hashed on arrival | 25 of 556, and 705 of 3,313 | 6 and 9 peers broke the promise |
| 24 peers, 6 colluding, under the checksum rule | 50 of 12,887 | holds: that rule relays provisional pieces by design |

The planted bug spoils the copies too, so other checks would catch it. The last row shows the tap seeing relayed forgeries that leave no trace in the copies, which were all exact.

## At 800 peers
Three seeds of `scenarios/hostile-800.json` on 32 cores: none forged of 2,556,603 pieces from honest peers, and 14,890 of 471,350 from liars. [performance-history.md](performance-history.md#300-mixed-liars-of-800) has each run.
They took 111 to 134 s, where untapped runs of earlier code took 112 and 127; we did not measure the tap's cost apart.
