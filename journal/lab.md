# The lab: shaping a fleet's traffic without root

## The problem
The lab must limit each peer's link, delay and cut traffic, and count what crosses regions, for up to 800 real processes.
Network namespaces and kernel shaping need root, and exist only on Linux. A limit inside the peer would be the peer's own word.

## The relay
Peers dial each other through a SOCKS5 proxy in the lab. The user name says who dials and the address says whom, so each
connection can be charged to the sender's uplink and the receiver's downlink. The vault runs in the same process, and its
answers are charged to the same downlink. As a check, peers that only ran `curl` against the vault finished in 1.00 times their floor.

`BenchmarkMesh` fills four streams per host. These are single 5-second runs, for 800 hosts at 4 Mbit/s on 6 cores of a shared machine.
The processor time includes both ends of every stream and the set-up.

| Segment | Socket buffer | Packet | Sender's own buffer | Of the links' rate | Written ahead, per stream | Processor |
|---|---|---|---|---|---|---|
| 1460 | 16 KiB | 10 ms | the kernel's choice | 0.68 | 740 KiB | 35 s |
| 536 | 16 KiB | 10 ms | the kernel's choice | 0.61 | 922 KiB | 43 s |
| 1460 | 8 KiB | 10 ms | the kernel's choice | 0.83 | 262 KiB | 35 s |
| 7000 | 16 KiB | 10 ms | the kernel's choice | 0.94 | 623 KiB | 32 s |
| 1460 | 16 KiB | 10 ms | 32 KiB | 0.95 | 58 KiB | 33 s |
| 8960 | 32 KiB | 10 ms | 32 KiB | 0.97 | 78 KiB | 31 s |
| **8960** | **32 KiB** | **20 ms** | 32 KiB | 0.99 | 83 KiB | 22 s |
| 16000 | 48 KiB | 20 ms | 32 KiB | 0.98 | 101 KiB | 20 s |

The time per packet sets the cost. The marked row was chosen: beyond it, buffers grow and little is saved.

**A wrong guess.** I expected small segments to keep the sender's kernel buffer small, since Linux sizes it in segments. With BBR
it grew to 1.2 MB all the same, and no setting on the relay's side held it under 200 KiB. That buffer belongs to the sender, on
a real link too. A peer that wants its short messages to overtake its bulk has to bound it itself, as `TCP_NOTSENT_LOWAT` does.
The back-pressure test first failed on this. It now fixes the sender's buffer, and holds the rest to a tighter bound than before.

## Other choices
None of these was measured against its alternative.
- **The output is stamped at `done` and hashed later.** Hashing 800 copies as they finish would take processors from the slowest
  peers, whose time is the result. The same inode, size and modification time at the end show that the hashed bytes are the ones
  that stood at `done`. A program that set the time back on purpose could deceive this.
- **Each peer gets its own loopback address at the relay's port.** A port that was found free and then released can be taken
  by another lab, most easily while its peer is down. A port that the relay holds cannot.
- **Two shell processes outlive the lab, to clean up.** A killed lab can remove nothing, and Linux's parent-death signal would end the peers but leave their files.

## Open files
A peer costs the lab about 16 open files (measured at 300 peers), against a limit of 20,000 here. The first two runs of 800
peers still ran out and aborted, both on a machine that other work was overloading. Connections to paused peers stayed half
closed, and I suspect that a starved relay also makes peers dial more. The relay now ends a half-closed connection after two
seconds, which alone was not enough, and turns away dials beyond its budget, which the report then says. After that
`thirty-percent-down` held: 1.25 times the floor at the median and 1.34 at worst, 1.36 shares, 2,482 dials turned away,
and 468 processor-seconds for the lab in 132 s.

## Thin uplinks
In `thin-links`, peers with 1 Mbit/s up took 1.9 times their floor. I blamed the relay's buffers, but shrinking them
(4 KiB sockets, 1460-byte segments) moved the median only from 1.92 to 1.89, and cut the 800-host mesh to 0.93 of its
rate, so that was undone. Sockets dialled through the proxy did turn out to miss `TCP_NOTSENT_LOWAT`; fixing that gave 1.88 against 1.87.
The cause was not found.
