# Bad nights on an idle machine

These ran at 492f940c, on 32 idle cores, with new seeds. None was run again. Every run that ended had 500 exact copies.

| `attack-800` under | Goal | Floors | Worst shares | Busy; stolen | Before |
|---|--:|---|---|---|---|
| A seal | 1.5 | 1.46, 1.45, 1.32 | 1.24, 1.15, 1.14 | 55%; 14 to 32% | 1.51 at 3ef53098 |
| A checksum | 2 | **2.06**, 1.75, 1.69 | 6.35, 5.79, 5.25 | 67%; 0 to 4% | 3.82 and 10.6 shares, before [passes](passes-in-a-circle.md) |
| No hash | 2 | **3.57** | 142 | 85%; 0% | 2.9 to 3.9 at 991d55c |
| No hash, `bloat` | 2 | 1.57, 1.61 | 118, 117 | 80%; 0% | 5.1 to 5.5 at 991d55c |

**The night with no hash is no better than it was.** Earlier builds of the day took 2.45, and twice were stopped unfinished. The processors are nearly full, but that is not shown to be the cause.
Two more runs, one of them at half the rates, died as the lab started its peers: it ran out of its 20,000 open files. For the same reason it turned away 145,000 to 1,200,000 dials in each run with all attacks, which may move the times either way.

Twelve peers at 2.5 Gbit/s, under a seal, with two liars and one frozen at peak, took 1.25, 1.24 and 1.23 floors in the outside harness. 3ef53098 took 1.94 to 2.05, on a machine with a sixth of its processors stolen.

30,000 simulated nights, from seed 810000000, kept every promise. They had no followers or seats. At least 10,866 had liars; the sweep does not count them.

## Fast links, on the same day

At 91182efc, in turn with 3ef53098, `line-rate` took 1.11, 1.17 and 1.21 times the relay's time, for 1.18, 1.25 and 1.29. Its processor time was 1.10 to 1.11 times the relay's, for 1.17 to 1.19.
A fifth-size `mixed-speeds` at a third of the rates took 1.32 and 1.12 floors in turn with 3ef53098's 1.19 and 1.25. Three earlier runs on a busier machine took 1.44 to 2.06.

At 17de8ab8, in one run each, `mixed-speeds` at its full size took 1.19. `thousand` took **1.26**, for a goal of 1.12, and 70 core-seconds for each GB. On another machine 3ef53098 had taken 1.22 and 61.
20,000 more simulated nights kept every promise: 12,000 with `--followers 24` from seed 820000000, 2,000 with `--places` too from 830000000, and 6,000 with `--seats --followers 12` from 840000000.
