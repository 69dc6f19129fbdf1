# The audit

Every test so far was written with the code that it tests. The audit was not: `internal/audit` has its own vault,
network, recorder and checker, and drives the shipped program. [docs/design/promises.md](../docs/design/promises.md) lists what it checks.

## Weeks

The audit passed while 0790001 had 97 bugs, for each of its fleets played one night of one file, with the right command. So `--weeks` adds fleets that play six nights
on a tree of two files, of which one changes. The old seeds draw the same faults as before. The checker now knows versions, and has three more objections:
a copy that goes back or vanishes, a peer that leaves before a wiped one has begun, and, in a week, a `get` that does not exit.

| Fault | What 0790001 broke, with that fault alone |
|---|---|
| Four wrong commands (URL, checksums, chunk size, `--faults`), each stopped | `saved-is-kept` and `never-reread`, under all three rules tried |
| Two changes of the vault in one sync | `never-reread` under the seal rule; nothing under the crash and checksum rules |
| One bit that rots between nights, and changes no time | `exact-copy`, under all five rules |
| A restored backup, and a late start | `stays` and `finishes`, under all three rules tried |
| One version run again, with a wiped node that starts late | The same |

The rot is written through a mapping on a tmpfs. At first that caught nothing, since 0790001 knew not to trust a tmpfs's times; now an overlay hides it.
The first ten weeks found one bug in the mended code: [wrong-command-drops-paid](bugs/wrong-command-drops-paid.md).

| Run after that mend, on a shared machine | Result |
|---|---|
| `AT_ONCE=180 PEERS=48 cmd/audit/all.sh 20000`: 200 fleets and 40 weeks, 3,299 peers, 7,511 launches, 4,223 `done`s, 548,248 chunks served, every fault under every rule. The rot had no overlay yet | Passed, in 23 minutes, on three cores and 3.7 GB |
| In it, the five large fleets, with 48 peers each and not 800 | Passed; 3.8, 1.4, 5.2, 1.6 and 14.7 shares at worst |
| 20 weeks from 30000, with the overlay, at a load average of 300 on 32 cores | Passed |
| 20 weeks from 0 at c52e990, at a load average of 350 | **One failed.** In week 4 a peer that was done had not exited 160 s after the eleven others. Its copy was exact. See [week-peer-never-leaves](bugs/week-peer-never-leaves.md) |

Weeks have no liars, partitions, dead peers or agents, and at most 12 peers. A wrong command gets no data, so none runs to its end unless the peer had it all.

## Where it stands

**The audit from seed 43000 at 6e1bfd7 passed.** The six commands of `cmd/audit/all.sh` ran once each, one after another, on 32 idle cores: 200 fleets and 40 weeks with every fault staged, and five fleets of 800.
Later commits change the agent, the look and the sources, and not the protocol. At 2b0eb1c, **one of 20,000 new simulated nights [failed](bugs/pestering-delays-blame.md)** (from 510000000).
2,000 with no fast path (520000000) and 2,000 with a hostile one (530000000) passed.

**`cmd/audit/all.sh 42000` at 3e77f07, alone on the machine, failed in one fleet of 245, by the checker's own fault.** It ran once.

| Run at 3e77f07 | Result |
|---|---|
| 200 fleets and 40 weeks: 3,237 peers, 7,754 launches, 4,341 `done`s, with every fault staged | **Week 42019 raised `right-rule`:** "p2 did not read chunk 112 itself". Its copy was exact |
| 800 peers under the checksum rule (42001, 5005), the crash rule (42004), the seal rule (5007) and the quorum rule (5022) | Passed, in 118, 155, 96, 115 and 142 s; 10.9, 8.4, 1.9, 3.1 and 130.6 shares at worst |

The record shows that chunk served to p2 after the last release, in a process that began before it. At the next launch the checker forgot that read.
It now forgets a peer's reads only at a release, or when an older backup is restored, and the vault marks old bytes that leave it after a release, so that they do not count.
`TestTheDirectRuleCountsEachReadForTheVersionThatWasServed` failed first. The same record now raises nothing; the seed was not run again.
A second reader found the alarm false, and the new checker as strict.

**The audit before that, `cmd/audit/all.sh 41000` at 6ae72c8, failed in one fleet of 245.** It ran once, and its checker wrote none of mete. No fleet had a wrong copy, a loss or a read above its ceiling.

| Run at 6ae72c8 | Result |
|---|---|
| 200 fleets and 40 weeks: 3,240 peers, 7,561 launches, 4,242 `done`s, with every fault staged | Passed |
| 800 peers under the checksum rule (41001, 5005), the crash rule (41004) and the seal rule (5007) | Passed, in 160, 169, 105 and 118 s; 13.4, 15.5, 1.1 and 3.0 shares at worst |
| 800 peers under the quorum rule, with 300 liars (5022) | **`finishes` broke.** Five of 500 honest peers were not done at 304 s; 137 shares |
| At 303982b, 35,000 new simulated nights from 391000000; 2,000 with no fast path (392000000); 2,000 with a hostile one (393000000) | Passed |

Those five have thin downlinks, and were still saving some 100 chunks a second. Other tests shared the machine, at a load of 580, and the first peer was done only at 285 s.
Two more runs of that seed were made to find the cause, and do not replace the failure. 0790001 failed alike under that load, on 12 cores. 6ae72c8 passed in 142 s on 24. Each took some 3,500 core-seconds.
So we infer a lack of processor.

## The check at 2536d49

This was the last at full size before that. **No promise was broken, and every run passed.** Nothing was run again to make it pass.
The two checks just before it, at [69c9e35](#the-check-at-69c9e35) and [18ff472](#the-check-at-18ff472), both failed, and each was followed by a fix.
The checker wrote none of mete, but did mend the audit's listeners and draft one of those fixes.

| Run at 2536d49 | Result |
|---|---|
| `cmd/audit/all.sh 9000`: 200 fleets, 2,859 peers, 5,078 launches, with every fault staged. These seeds also ran at c057b03 | Passed |
| In it, 800 peers under the checksum rule (seeds 9001 and 5005), the crash rule (9004) and the seal rule (5007) | Passed, in 101, 241, 105 and 111 s; 3.0, 18.0, 1.4 and 5.0 shares at worst |
| In it, 800 peers under the quorum rule, with 300 mixed liars (5022) | Passed, in 123 s; 56 shares. Here alone the audit was short of descriptors, and [kept callers waiting](#the-check-at-69c9e35) |
| `mete sim` on the 100,800 new seeds from 230000000 | Passed. The slowest two ended 196 s after their last faults (230073870 and 230000582) |
| 3,000 new simulated nights of attacks on endorsement, from 240000000. Pages were asked for on 1,467 | Passed |
| 24 real fleets whose 103 liars attack endorsement (seeds 13000 to 13023): 414 peers, 54 late starts | Passed. Pages were taken in 12 fleets, and a bad one refused in 2 |
| `cmd/audit/fuzz.sh 10m`: 215 million inputs, of which `FuzzStep` had 1.5 million and `FuzzEndorsement` 0.26 | All eleven passed |
| The audit's planted violations, and the 67 planted bugs | All caught |

The simulator ran at the lowest priority beside the first half of `all.sh`, and the endorsement fleets beside the fuzzers.
The draws for the two endorsement rows are scratch code that is not in the repository. The checkers were the usual ones.

**What this does not show.**

- Five of the six whole checks before this one each found a failure among some 100,000 simulated nights. One clean check does not show that none is left.
- Seed 5005 took 241 s, against 171 and 177 s in the two checks before. The simulator ran beside part of it, but the last fix may also have cost time. That was not looked into.
- The last fix gives little gossip to a link whose round trip is over 4 s. A fleet with only such links will suspect more, and so may read more, within the gate. That was not measured.
  And the night that it mends still takes 458 s: see [thin-downlinks.md](thin-downlinks.md#drowned-by-pulses).

### Since f2c2511

- **Memory.** Two reviews took a peer to about 3 GiB, with a stranger's certificate and with liars that ask and do not read. The audit had missed both, since its liars do neither. They are fixed: see [queues-for-liars.md](queues-for-liars.md).
  Liars can still have a slow honest reader cut off, as that page says; the check at 18ff472 saw the same.
- **Starved fleets read too much,** by suspecting honest peers: see [starved-fleets.md](starved-fleets.md). The outside harness's results are in [performance-history.md](performance-history.md#the-latest-runs-of-the-first-core).
- **A called-off read was paid for twice,** and **the audit ran out of descriptors:** see [the check at 69c9e35](#the-check-at-69c9e35).
- **Pulses filled a thin downlink:** see [the check at 18ff472](#the-check-at-18ff472).
- `TestPlanIsBorneOut`'s crash cases and `TestThreeNights` were seen to fail at a load average over 600, on 32 cores. The checker did not look into that.
- The code's author swept 564,892 simulated nights at 5d289c6, and 300,000 more with 2 to 6 peers, and 150,000 at 2ad07b6. All passed.

Reading the changes as an attacker gave no way to a wrong byte, an honest conviction, a panic or a read past the gate, and no race or cycle of locks in `mesh`.
Liars can stretch the fleet's usual gap between batches, but only so far as to spare a shirker for a minute and the dead for two patiences. They could do more than that already. A liar can make only its own link look jammed.

| Changed test | Second opinion |
|---|---|
| `TestDrawnNightsOfAttacksOnEndorsement` failed in CI under the race detector, where it drew four nights and none reached the pages. It now draws all forty there too (ea9e020) | As strict. The test was wrong, as four nights are too few for its demand that a quarter reach the pages. Those four still run, with the same checkers, and the demand is unchanged |
| The pinned nights 70078611 and 60014762 now pass even without their fixes. `TestAPeerThatIsStalledOrDoneKeepsItsLinkToASuspectImporter` guards both, with a planted bug each | As strict for those conditions, and both nights still run. But nothing shows any more that a whole fleet needs them |
| Planted bugs reworded after renames; the tests of endorsement use `ledger.RootList` | As strict. They share the paging with the code now, but still compare roots with the true bytes |

### Not repeated

- **Power cuts and clock jumps on real machines.** None were to be had, so the last such runs are those [at 4a33417](#the-check-at-4a33417). When syncs happen, and in what order, has not changed since: `store` differs only in names.
  What they hold has, twice: a farewell is 32 bytes longer, and what arrived of a called-off read now goes into the parts file. Only kills and simulated power cuts have tried those.
- The attacks on memory, which took a peer to 172 MiB at most [at 18ff472](#the-check-at-18ff472). `mesh` has not changed since.
- 800 peers that attack endorsement, which last ran [at c057b03](#the-check-at-c057b03).
- 800 peers under the direct rule, and the rest of [this list](#not-run) but its first line. The nights of `mete sim` have no thin downlinks; only the drawn attacks on endorsement do.

The rest of this page is history.

## The check at 18ff472

**No run had a wrong byte, a saved chunk lost or read again, an honest peer convicted, or a bound passed. But one simulated night broke `finishes`, so the check failed.**

| Run at 18ff472 | Result |
|---|---|
| `cmd/audit/all.sh 8000`, alone on the machine: 200 fleets, 2,888 peers, 5,083 launches, with every fault staged | Passed |
| In it, 800 peers under the checksum rule (seeds 8001 and 5005), the crash rule (8004) and the seal rule (5007) | Passed, in 151, 171, 117 and 112 s; 14.8, 15.8, 1.4 and 4.7 shares at worst |
| In it, 800 peers under the quorum rule, with 300 mixed liars (5022) | Passed, in 141 s; 57 shares. The audit was short of descriptors |
| `mete sim` on the 100,800 new seeds from 210000000, and on 200073429 | Passed. The slowest ended 248 s after its last fault (210031940), and the next 187 s |
| 3,000 new simulated nights of attacks on endorsement, from 220000000. Pages were asked for on 1,522 | **One failed:** `drawEndorsed(220001362)` |
| 48 real fleets whose 185 liars attack endorsement (seeds 12000 to 12047): 773 peers, 124 late starts | Passed. Pages were taken in 28 fleets, and a bad one refused in one |
| `cmd/audit/fuzz.sh 10m`, beside the simulator: 192 million inputs, of which `FuzzStep` had 1.5 million and `FuzzEndorsement` 0.26 | No failing input. Ten passed; **`FuzzEntries` reported a failure** as its ten minutes ended |
| The audit's planted violations, and the 66 planted bugs | All caught |
| 23 attacks on the memory of one real peer, of which six are new and mix the others or add long frames | 172 MiB at worst, against the bound of 256. They are scratch tests, not in the repository |

**A very thin downlink stayed choked.** On that night 29 of 35 peers lost their disks at once, among 13 liars. The other honest peers were done at 65 s. One, with a downlink of 4 kB/s,
had every endorsed root by 189 s and lacked only 27 kB. Yet it lacked 11 pieces of 1,220 when its fifteen minutes were up, with 34 links and over 100 s of queue.
The night fails alike at f2c2511. Its callers' pulses had filled the link, which 2536d49 [mends](thin-downlinks.md#drowned-by-pulses).

**`FuzzEntries`** said only "context deadline exceeded", at 600.1 s, after 37 million inputs at a steady rate, and saved no input. That is the fuzzing time's own end, which Go's coordinator means to suppress but can miss.
It was not run again on that commit, and passed in the checks before and after.

## The check at 69c9e35

**It failed twice,** and was broken off after the runs below.

| Run at 69c9e35 | Result |
|---|---|
| `cmd/audit/all.sh 7000`: 200 fleets, 3,111 peers, 5,361 launches | Passed |
| In it, 800 peers under the checksum rule (7001 and 5005), the crash rule (7004) and the seal rule (5007) | Passed, in 96, 177, 110 and 112 s; 2.3, 17.2, 1.0 and 5.8 shares at worst |
| In it, 800 peers under the quorum rule (5022) | **No verdict:** the audit ran out of descriptors after 35 s, so the script failed |
| `mete sim` on the 100,800 new seeds from 200000000 | **One failed:** seed 200073429 |
| Eleven fuzzers, ten minutes each; 209 million inputs | Passed |

1. **A chunk was paid for twice** (200073429: crash rule, nine peers, slow disks). A neighbour's copy of a piece came while the vault was serving it, and calling that read off dropped what had arrived since the last sync.
   The copy was slow to reach the disk. Two syncs kept neither, and the power went 1.1 s after the chunk was served. The defect was old. Since 2ad07b6 the depot keeps what had arrived.
   That helps only after a restart, not if the copy rots in the same run; and the two calls in `node/vault.go` have no test of their own.
2. **The audit's own limit.** It allows 16 descriptors a peer, but under the quorum rule each holds some 19 connections to the vault. A run of 5022 made to count them reached 18,693 of 20,000.
   Now the audit's listeners leave callers in the kernel's queue while under a twentieth are free (9d66731, 006eada). With the limit lowered to 18,000, the count stayed under its mark of 17,100.
   That run passed, as did the counting run and one with the first draft. No check, fault, seed or deadline was changed.

Someone who wrote neither read 2ad07b6 and 9d66731, and found them sound and as strict, with two reservations. A request that waits in that queue leaves no entry if its caller gives up, and may miss an outage.
And should descriptors still run out, the recorder would read a peer's memory as 0 and skip folders.

## The check at f2c2511

No real fleet and no simulated night broke a promise, but one fuzzer did not last its ten minutes. The checker wrote none of that code.

| Run at f2c2511 | Result |
|---|---|
| `cmd/audit/all.sh 5000`: 200 fleets, 2,686 peers, 4,766 launches | Passed |
| In it, 800 peers under the checksum rule (5001 and 5005), the crash rule (5004), the seal rule (5007) and the quorum rule (5022) | Passed, in 106, 174, 113, 113 and 185 s; 2.8, 15.2, 1.2, 5.3 and 144 shares at worst |
| `mete sim` on the 100,800 new seeds from 80000000 | Passed. The slowest ended 277 s after its last fault |
| `cmd/audit/fuzz.sh 10m`, at idle priority on a full machine | Ten passed, with 67 million inputs. **`FuzzEndorsement` failed** after 271 s |
| The two planted bugs that undo the last two fixes | Both caught |

The fuzzer's worker "hung or terminated unexpectedly", as when one input takes ten seconds. The saved input ran in 0.14 s or less in 200 replays, so it was very likely starved of a processor.
The code's author then ran it once at normal priority, and it passed; all 59 planted bugs were caught too.

Both [findings at 5c1ad65](#what-the-check-at-5c1ad65-found) had been fixed. The night with the missed farewell passed, and so did 10,332 variants of it. Under the attack on the rings, every honest fellow had a link
that lasted 8.3 s or more, where it had been 300 ms.

## The check at 5c1ad65

It was made by someone who wrote none of that code. Nothing was run again to make it pass.
**No run had a wrong byte, a saved chunk lost or read again, an honest peer convicted, or a bound passed. But on one simulated night two peers had their copies and never exited, so the check failed.**
Reading the code also found a way for liars to keep a stalled peer's links short. Those two are fixed in f2c2511 and c250652. **None of the runs in this table had those fixes.**

| Run at 5c1ad65 | Result |
|---|---|
| `cmd/audit/all.sh 5000`: 200 fleets, 2,686 peers, 4,766 launches, with every fault staged | Passed |
| In it, 800 peers under the checksum rule (seeds 5001 and 5005), the crash rule (5004) and the seal rule (5007) | Passed, in 106, 186, 113 and 113 s; 2.8, 16.1, 1.2 and 5.0 shares at worst |
| In it, 800 peers under the quorum rule, with 300 mixed liars (5022) | Passed, in 168 s; 139 shares |
| `mete sim --seed 70000000 --count 100800`, seeds never used before | **One failed:** seed 70078611. Of the rest, the slowest ended 272 s after its last fault (70044455, with delays of 1.4 s near and 3.4 s far), and the next 202 s |
| Eleven fuzzers, ten minutes each, beside the simulator; 112 million inputs, of which `FuzzStep` had 0.71 million and `FuzzEndorsement` 0.13 | Passed |
| 2,185 variants of each of the two nights that 5c1ad65 fixed | Passed |
| The two planted bugs that undo those fixes; the other 56 were not run again | Both caught |

`all.sh` was meant to have the machine alone, and did for two minutes. From then on, fuzzers and a simulator at idle priority ran beside it.
The variants came from a scratch test that is not in the repository.

### What the check at 5c1ad65 found

This is the third whole check in a row whose sweep has found a night that does not end, so there may well be others as rare.

1. **Two peers missed the last farewell** (seed 70078611: crash rule, five peers in five regions, no liars, a patience of 300 ms). Their only links were export rings, which passed over suspects.
   With no fault under way, two peers lost their last link to the other three, a tenth of a second before the last farewell was signed. The three left within four seconds, and the two called again after ten.
   All five had the right bytes, but those two would have served until `--linger` ended or they were stopped. Now a peer that has signed its farewell keeps such a link.
   Of 600 variants of the night, 75 hung without that and none with it. The checker drafted this fix.
2. **The first fix in 5c1ad65 removed one trigger, and not the cause.** Exploring still skipped a peer that a ring had a link to, though the ring might drop that link at once.
   Four liars that headed a peer's rings, and turned thin and back every 0.6 s, kept all its calls to the next four honest peers to 300 ms, for nine minutes, in two timings of three.
   That was one core with scripted neighbours; no whole fleet was made to stall so. Now a peer in a long stall leases those links too.
   The first draft did so as soon as the peer was desperate, and failed `TestThinDownlinksAreNotDrownedByClaims`.

Reading 5c1ad65 as an attacker gave no way to a wrong byte, an honest conviction or ban, a panic or a read past the gate. Convictions that are offered again stay within what a neighbour allows for repeats.
Its two regression tests each replay one seed, so they hold only while that night takes the same course. At f2c2511, `TestAStalledPeerKeepsItsLinkToASuspect` passes
even without the condition that it was written for, and no planted bug undoes that condition any more.

## The check at c057b03

This whole check was by someone who wrote none of that code. Nothing was run again to make it pass.
**No run had a wrong byte, a saved chunk lost or read again, an honest peer convicted, or a bound passed. But two simulated nights broke `finishes`, so the check failed.**
Both are fixed in 5c1ad65, on which [part of it was repeated](#after-the-two-fixes).

| Run at c057b03 | Result |
|---|---|
| `cmd/audit/all.sh 5000`, alone on the machine: 200 fleets, 2,686 peers, 4,766 launches, with the faults tabled [below](#the-check-at-8cfc8e2) | Passed |
| In it, 800 peers under the checksum rule (seeds 5001 and 5005), the crash rule (5004) and the seal rule (5007) | Passed, in 107, 170, 114 and 113 s; 3.1, 14.5, 1.4 and 4.4 shares at worst |
| In it, 800 peers under the quorum rule, with 300 mixed liars (5022, which once failed) | Passed; 137 shares. The last thin peer was done at 161 s, and the deadline was at about 287 s |
| 200 fleets on new seeds (9000 to 9199): 2,859 peers, 5,078 launches | Passed |
| 72 fleets whose 305 liars attack endorsement: 1,178 peers, 188 late starts | Passed. Pages of roots were taken in 39 fleets, and a bad one refused in 9 |
| 800 peers with 300 such liars and 89 late starts | Passed, in 215 s; 142 shares. 288 peers took pages, and 48 refused a bad one |
| `mete sim --seed 60000000 --count 100800` | **Two failed:** seeds 60014762 and 60065464. Of the rest, the slowest ended 183 s after its last fault |
| 3,000 new simulated nights of attacks on endorsement; 2,000 under the quorum rule with a checksum, about half of them wrong | Passed |
| Eleven fuzzers, ten minutes each, beside the simulator; 106 million inputs, of which `FuzzStep` had 0.66 million and `FuzzEndorsement` 0.13 | Passed |
| The 56 planted bugs | All caught |

The audit does not draw the attacks on endorsement, nor the simulator a checksum under the quorum rule. Those three rows came from a scratch copy with other draws and the same checkers,
whose peers printed a line for each page. That copy is not in the repository.

### What it found

The first two are old: both seeds fail at 4a33417 too, and the earlier sweeps did not draw them. This is the second whole check in a row whose sweep has found a stall, so there may well be others as rare.

1. **A link dropped just before its answer, for ever** (seed 60014762: seal rule, three peers in three regions, one liar, a patience of 300 ms). A peer lacked three pieces that only a suspect would give.
   An export ring passes over a suspect unless the peer takes itself for cut off, and that guess flipped every second. So it dialled, and hung up a tenth of a second before the offers came.
   Exploring would have kept the link, but skips a peer that has one, and found it open on all 151 tries. Now a desperate peer keeps such a link.
   Of 4,000 variants of the night, two hung without that, both at 300 ms, and none with it.
2. **A conviction that nobody else heard of** (seed 60065464: checksum rule, seven peers, two liars). A peer convicted both liars while they were its only neighbours. Its later links skipped its history,
   and peers that are done ask for none. To them the liars' claims still backed four pieces, so they did not sign; to it those claims were void, and its gate was shut.
   Now a desperate peer offers its old convictions on each link.
3. **The promise to a late peer was narrowed, and was still too wide.** It had been "reads only its spot checks", and gained three conditions ([newcomers](newcomers.md)). No test was loosened. The two on time
   cannot be avoided, since silence looks like death. "Its neighbours are all done" is a real retreat. And a late peer checks old evidence at the vault, which the promise now says.
   Simulated, 20 peers and 400 chunks, 20 seeds each:

   | Nights on which it read more than its sample, and by how many chunks at most | crash | seal | checksum | quorum |
   |---|---|---|---|---|
   | One peer joins a finished fleet | 0 | 0 | 0 | 0 |
   | The same, after six forgers have come and gone | | 0 | 20, by 6 | 20, by 2 |
   | Two join at once | 0 | 0 | 0 | 1, by 1 |
   | Two join a fleet that inherited its data | 0 | 0 | 20, by 21 | 20, by 59 |

Reading the changes from 4a33417 to c057b03 as an attacker gave no way to a wrong byte, an honest conviction, a panic or a read past the gate. No checker, limit, seed or fault test was loosened in them.
One test was reversed in part, since it had demanded the hole that made-up offers used; it is now `TestOnlyABusyProcessorPutsOffAStall`. Every test that the README and `docs/` name exists.

### After the two fixes

The same person drafted both fixes, so these runs are a test of them and not a second opinion.

| Run at 5c1ad65 | Result |
|---|---|
| The same 100,800 simulated nights | Passed |
| 200 fleets on new seeds (10000 to 10199): 2,653 peers, 4,659 launches | Passed |
| 800 peers with mixed liars: checksum rule (5005), seal rule (5007) and quorum rule (5022) | Passed, in 196, 113 and 171 s; 19.2, 5.6 and 145 shares at worst |
| The 58 planted bugs, two of which undo the fixes | All caught |

There was no time on that commit for the fuzzers, for new simulated seeds, for the real fleets that attack endorsement, or for `all.sh` itself with its seeds 5001 and 5004.

## The check at 4a33417

**At 6390553,** after the fixes below, a second newcomer ran `cmd/audit/all.sh 5000` once, and it passed: 200 fleets and all five of 800. The last thin peer of seed 5022 was done at 226 s,
and of 5005 at 171 s. Other tests used up to a third of the processors during the first three runs. All 45 planted bugs were caught, and 115,200 simulated nights from seed 40000000 passed.
Of some 3,750 nights aimed at the deadlock, three hung without its fix and none with it. One pass does not show that 5022 has room: at 4a33417 it took 239 s in one run and over 290 s in the next.
The fuzzers and the real machines were not run again, so the whole check was not repeated on that commit.

**On 16 real machines, at 4a33417,** five fleets kept every promise through 75 power cuts and 75 clock jumps each, and two partitions. So they did again with five of the disks held to 100 operations and 10 MiB a second,
though only two of those had saved anything before the last cut, in the three fleets looked at. The control without syncs was caught both times.

The whole check was repeated at 4a33417, by someone who wrote none of mete or its tests. Nothing was run again to make it pass.
**No run had a wrong byte, a saved chunk lost or read again, an honest peer convicted, or a bound passed. But `finishes` was broken twice, so the check failed.**
The code has changed since, and these runs do not speak for the later commits.

| Run | Result |
|---|---|
| `cmd/audit/all.sh 5000`: 200 fleets, 2,686 peers, 4,766 launches, with the faults tabled [below](#the-check-at-8cfc8e2) | Passed |
| 800 peers, checksum rule (seed 5001) and crash rule (5004) | Passed, in 106 s and 114 s; 2.8 and 1.2 shares at worst |
| 800 peers with mixed liars, checksum rule (5005, which failed before) and seal rule (5007) | Passed, in 153 s and 114 s; 14.5 and 6.6 shares |
| 800 peers, quorum rule, 300 mixed liars (5022) | **Failed:** 1 of 500 honest peers was not done. 157 shares |
| `mete sim --seed 40000000 --count 100800` | **One failed:** seed 40010743 |
| Ten fuzzers, ten minutes each; 100 million inputs, of which `FuzzStep` had 0.7 million | Passed |
| The 45 planted bugs | All caught |
| `.ci/run` | Passed |

### What that one found

1. **A fleet stuck for good** (seed 40010743: checksum rule, nine peers, one liar, one peer gone). A power cut fell between reading four pieces and signing for them. The readers kept the pieces but
   never signed again, since the liar's junk claim on each counted as enough at depth 1. The others refused the true bytes, which had no claim, and their gates let them read no more.
   No file was whole, so no mismatch raised the depth. The seed fails alike at faf3975. Fixed in d24b6eb: it now ends at 37 s, with no more reads at the worst peer.
2. **One thin peer missed the deadline** (seed 5022). It had a downlink of 43 kB/s and no other fault. At 290 s it had saved 3,148 chunks of 3,200, and was gaining some 85 a second. The fast peers were done at 149–199 s
   and the other 43 thin ones at 201–273 s. It had received 13 MB, about all that its link carries, for 2.9 MB of claims and 0.64 MB of data. So it was slow and not stuck, but that night has no room. [Endorsements](endorsements.md) later gave it some.
3. **Made-up offers put off every takeover.** 4a33417 slowed a stall eightfold while most links had offers waiting, and callers counted. In the simulator, 18 silent liars of 48 called everyone and offered 512 claims that did not exist.
   That was found by reading, and the attacker is not in the repository. e0bd09f slows a stall only while the peer's own ticks are late. Whether a flood of messages can make them late was not tried.

   | Seconds to finish, on each of three seeds | Quorum | Checksum |
   |---|--:|--:|
   | 4a33417, the liars only calling | 22 | 10 |
   | With the offers, at 412d6b2 | 52 | 10 |
   | at 4a33417 | **265** | **66** |
   | at 6390553, after the fix | 52 | 10 |

   The 52 s is probably because such offers also stop a peer from looking for shirkers. Requiring half of the dialled links to be behind too, tried on 4a33417, gave 30–33 s and 24–29 s.

Reading 5cecb19, 412d6b2 and 4a33417 as an attacker gave no way to a wrong byte, a conviction, a panic or a read past the gate. Liars can make a peer ask for short roots when it should not, or not when it should, which costs bytes.

| Changed check | Second opinion |
|---|---|
| The wait for a lone peer is taken off the deadline (b10c456) | As strict as before f1c14d5: the deadline falls where it did, and a peer that was waited for has less time. One gap: the deadline is noted only once all faults have ended, so waits of over three minutes in all for one peer would still put it off |
| `TestThinDownlinksAreNotDrownedByClaims` is skipped under the race detector | Sound. A night has one goroutine and replays exactly, `.ci/run` also runs it without the detector, and its seeds and limit are as first committed |

**Not run:** real machines, in this check; 800 peers under the direct rule; and the rest of [this list](#not-run) but its first line. The drawn simulated nights have no thin downlinks.
`TestFleetChangesBetweenNights` [once failed](checksum-rounds.md#holdouts) when a newcomer read 146 chunks. That was reproduced and fixed after this check; see [newcomers](newcomers.md).

## The check at 8cfc8e2

It was made by someone who wrote none of mete or its tests. Nothing was run again to make it pass.
**No run had a wrong byte, a saved chunk lost or read again, an honest peer convicted, or a bound passed. One fleet failed:** peers with
thin downlinks, among 300 liars, did not finish. That was [fixed later](thin-downlinks.md).

| Run | Result |
|---|---|
| `cmd/audit/all.sh 5000`, from end to end: 200 fleets, 2,686 peers, 4,766 launches | Passed |
| In it, 800 peers under the checksum rule (seed 5001), and under the crash rule (5004) | Passed, in 208 s and 183 s; 3.4 and 1.7 shares at worst |
| 800 peers, seal rule, 120 mixed liars (5007) | Passed, in 112 s; 5.0 shares at worst |
| 800 peers, checksum rule, 300 mixed liars (5005) | **Failed:** 28 of 500 honest peers were not done, and saved-is-kept raised one false alarm |
| 16 real machines, all five rules, with power cuts, clock jumps and partitions | Passed |
| `mete sim --seed 20000000 --count 100800` | Passed |
| Ten fuzzers, ten minutes each; 152 million inputs, of which `FuzzStep` had 1.4 million | Passed |
| A planted violation of each promise, and the 43 planted bugs | All caught |

Seeds 5005 and 5007 were added because the 120 liars of seed 5001 all happened to be silent ones. They are the first two from 5000 whose liars are mixed.
`all.sh` has since been given both, and 5022, the first such under the quorum rule, which was chosen before it had ever been run. It has no large fleet under the direct rule, where peers make no links.

| Staged in the 200 fleets | checksum | crash | direct | quorum | seal |
|---|--:|--:|--:|--:|--:|
| die | 45 | 110 | 31 | 22 | 17 |
| empty-disk | 38 | 29 | 8 | 11 | 24 |
| full-disk | 36 | 34 | 5 | 27 | 32 |
| kill | 151 | 85 | 20 | 88 | 96 |
| kill-and-ask | 92 | 51 | 16 | 40 | 43 |
| kill-twice | 58 | 29 | 2 | 30 | 29 |
| late | 63 | 31 | 10 | 21 | 43 |
| liar | 195 | 0 | 127 | 102 | 134 |
| long-pause | 6 | 3 | 2 | 4 | 3 |
| never-start | 23 | 70 | 22 | 7 | 10 |
| old-disk | 42 | 22 | 4 | 26 | 27 |
| partition | 25 | 21 | 11 | 16 | 20 |
| partition-in | 25 | 14 | 3 | 10 | 19 |
| partition-out | 39 | 24 | 10 | 21 | 21 |
| pause | 93 | 51 | 14 | 49 | 61 |
| raise-ceiling | 65 | 34 | 7 | 40 | 37 |
| rotten-disk | 74 | 38 | 13 | 33 | 41 |
| stop | 49 | 15 | 8 | 20 | 31 |
| vault-flaky | 32 | 25 | 15 | 21 | 21 |
| vault-outage | 34 | 14 | 10 | 29 | 21 |

**The real machines** were one vault and 15 hosts, each with a peer of five fleets, on 40 MB. Three peers lied under the seal, checksum and quorum rules.
All hosts lost power together four times during the sync and once after it. Each clock was set five times, by up to 400 days either way, and there was a two-way and a one-way partition.
Seven hosts also killed their peers ten times after each start. The 65 honest peers broke no promise. A control, built without its syncs, was caught breaking four.
Under the direct rule those kills cost up to 5,328 reads for 4,000 chunks, and the power cuts alone up to 4,170.

### Thin downlinks among many liars

This was later fixed: see [thin-downlinks.md](thin-downlinks.md).

In seed 5005, 57 peers were limited to 43 kB/s. The other 443 honest peers finished, most within 90 s, but 28 of the 57 had not by the deadline, at 310 s.
Their links had been full throughout: 14 MB each, for 640 kB of data.

To see why, the seed was run once more, with a build that counted bytes and with five more minutes. 11 were still not done at 610 s. They held 45% to 99%, and were all still gaining, some by under 1% a minute.
What the 57 received was 38% offers of notes, 22% pieces (about four copies), 19% pulses and 17% claims, and over half of it came from honest peers. Four that were looked at had each heard from some 80 neighbours
in two minutes. So it seems that a peer whose link is full takes itself for starved and tries new links, each of which brings more to read. That is finding 6 again, in part. Such a peer also
says that too many others seem to be gone, which misleads. It is not known whether they would ever finish, nor whether earlier commits did better. Nothing was changed.

**The false alarm.** The audit restarted a peer alone, and killed it at its fourth `progress` event, by when it should have said what it has kept. One peer here, and two in the second run, had not: they had named
only their first pieces, and a restarted peer hashes its disk in order. The machine was so short of processors that undisturbed peers went some 4 s between events.
All three had the true bytes on disk, called them saved within 2.2 s of their next launch, and never read them again. The check has since been [replaced](#asking-a-peer-what-it-kept).

### Asking a peer what it kept

**The check was wrong, not mete.** A restarted peer promises to keep what it saved, never to read it again, and to have called it saved again by `done`. It does not
promise to say so within four reports, and it must hash a piece before it does. The three alarms, from the records:

| Peer | Had saved | Had named when killed | On its disk then | All named again, after the next launch |
|---|--:|--:|---|--:|
| p363 | 4 chunks | the lowest 2, after 7.9 s | all 4 | 0.7 s |
| p265, second run | 7 | the lowest 2, after 10.8 s | all 7 | 2.2 s |
| p628, second run | 11 | the lowest 2, after 9.3 s | all 11 | 1.3 s |

Each held over 2,500 chunks, nearly all provisional, so the few saved ones lay far apart in the order of hashing. Their last reports came in pairs, as from a process that gets no processor.

The old check also had a hole. It judged a peer only at its fourth report or its `done`, so one that said nothing for 30 s, or exited, was never judged. That was 2 of the 63 asked in seed 5007.

**Now** the peer runs alone for at least as long as before, and then until it has named every chunk that it once called saved on this disk. The checker judges every
such process when it ends, however it ends, and there is no `reported` entry for the recorder to leave out.

- **No loss can hide in the longer wait.** The peer can reach neither peers nor chunks, so whatever it names comes from its disk. The look at its folder after each exit, and never-reread, are unchanged.
- **A peer that has kept everything ends the wait itself,** by naming the last chunk. Only a limit can tell "never" from "not yet", so one remains: three minutes in which it names none of
  the rest, begun anew with each that it names. That is as long as `finishes` allows for a whole sync. Reaching it is a violation.
- **What is no longer checked** is that it speaks within four seconds. That is speed, which `bench/true-size.sh` measures.
- Faults, seeds and the three minutes after the last fault are unchanged. A peer that is slow to speak stays alone for longer, so its later faults come later. That wait is taken off the deadline.

`TestAPeerThatIsAloneMustNameAllThatItSaved` has a slow peer, which passes only with the wait, and six that must be caught: one has lost a chunk, and the others name other chunks, repeat themselves,
report only progress, say nothing, or exit. `TestRecorderSeesRealViolations` has a real mete that has forgotten its state while the bytes are still in its folder. With the judgement taken out, all seven tests fail.
With the new check, 40 small fleets (seeds 6000 to 6039) passed on four cores, and 77 peers were asked in them. It has not yet been run at 800 peers, or on real machines.

### A review of the changes since faf3975

By someone who wrote none of them. Each finding was first shown by a failing test, in `feign_test.go`, on one peer; none was staged in a fleet.

| Finding | Fix |
|---|---|
| Twenty late callers made a peer take its downlink for full, though every link that it had dialled was prompt | The dialled links must be late too |
| Eight liars then kept every honest caller out, for good. Done to all peers, that leaves none an honest neighbour | A peer acts as crowded for three minutes in all |
| A liar's batch of claims every three seconds then kept it from asking for any piece, or counting itself starved | The same |
| Full offers of nothing kept any link that had been asked for its history, so liars could gather without limit | Three minutes for each link |
| Each evidence id moved the whole backlog: 0.8 MB of offers took 324 ms, under the lock | A swap; 11 ms |

The thin peers of the simulated regression night took 79–153 s before these, and 79–138 s after, on twelve seeds.
**What remains:** liars who hold three quarters of a peer's dialled links can still cost it those three minutes, and keep its windows narrow. A downlink that really is full for longer
loses the same help. A crowded peer may ban an honest neighbour that pauses, for 30 s at first. No way was found to a conviction, a panic or a read past the gate.

| Changed test | Verdict |
|---|---|
| saved-is-kept, for a lone peer | Stricter on the promise, as every such process is now judged. But its wait put off the whole fleet's deadline, which **loosened `finishes`**. The wait is now taken off again |
| `TestAChokeEndsWithTheQueue` | **Looser:** it allows ten seconds, where the old choke ended at once. The windows now recover by degrees, so that cannot be asked. A new test gives a fast peer, the case that it guarded, three seconds |
| The crash night on real machines | As strict, with the same deadline and checks. The old faults came after the victims had read their parts, so no read was orphaned and none asked again. Now they come at 43%, and last longer. The victims have saved less by then, and its times cannot be compared with the old |
| `TestAChokedPeerAsksForLittle`, `TestPlanIsBorneOut`, the audit's other tests | Moved, the same, and stricter |

Nineteen guards were taken out one at a time, and a test failed for all but the shedding of callers, which now has one. The simulated night fails with the old protocol.

**Holdouts** were reviewed too. Their reads need credit or an open gate like any other; no test of the protocol held them to that, and now one does. But the budget of spare readers counts only the
present holdouts, so liars can contest a few pieces at a time. One peer at depth 2, with 24 of 64 doing that, read 3.75 shares, against 3.03 without holdouts and 2.29 if they stayed silent.
Its credit was 4.01. That was left as it is.

### The last commits, from 370b0aa

They change only pacing and the choice of links, and give no way to a wrong byte, a conviction or a panic. No fault test was loosened.

- **c29c63d deleted two tests, and should have deleted neither.** One, of peers of another version, had nothing to do with it. The other went with `underfed`, but that behaviour lives on in `amongSlow`:
  with the name changed, it fails at c29c63d, on the very fault that 159713a then fixed. Both are back (85e00c5), and pass.
- A link under two seconds old counts as a giver. So four neighbours that give nothing, and keep dialling anew, stop a peer with two real givers from calling more. That costs time; a starved peer still calls anyone.
- Two neighbours that claim a long lead can make a thin peer call itself swamped. Others then read its part, within the gate. Not tried.

### Not run

- No fleet of 800 under the quorum or the direct rule.
- On real machines, one run, and no slow disk. On one machine, no clock jumps other than pauses; datasets are at most 2 MB, and the disks are in memory.
- The audit syncs one file with `mete get`. Trees, the agent and S3 have only their own tests.
- Liars that flood messages, links or sockets are left to the lab.
- A second rollover in mid-sync does not pass on the first one's remnants.

## The first check

On one machine of 32 cores that other work was overloading (load averages of 300 to 1,400), at the lowest priority.

| Run | Build | Result |
|---|---|---|
| 60 fleets of 4 to 32 peers, seeds 1 to 60 | first | 4 failed, none of them mete's doing; see "the audit's own mistakes" |
| 300 fleets, seeds 100 to 399 | first | 12 failed: findings 2 and 3, and the audit's own mistakes |
| 200 fleets, seeds 200 to 399 | after findings 1 to 3 | all passed |
| 800 peers, checksum rule, seed 1 | after findings 1 to 3 | failed: finding 6, and the audit's own mistakes |
| 800 peers, checksum rule, seed 1 | 2c6e376, after all six | all finished, in 173 s; one false alarm of paid-once, below. The worst peer read 42 shares of 6.4 chunks, spot checks included |
| 800 peers, crash rule, seed 4 | 2c6e376 | passed, in 163 s; 1.9 shares at worst |

**On 16 real machines,** at 2c6e376: one vault, and four fleets of 15 at once (crash, seal, checksum, quorum; three liars in each of the last three), with 40 MB.
All 15 hosts lost power together five times, the last after done. Five of them also killed and restarted their peers every second or so, so that cuts
followed restarts. Clocks jumped by hours and by 400 days, both ways. After each cut every peer was first run alone, to hear what it had kept.
The 50 honest peers broke no promise. One more was a control, built with its syncs taken out: the audit caught it losing saved chunks, reading them again and losing its output.

In no run did an honest peer finish with a wrong byte, lose a saved chunk, or get convicted.

## Findings

| | What happened | Found by | Fix |
|---|---|---|---|
| 1 | A rollover that changed the size of a piece read saved chunks again: 230 of 1,000 | restoring a test | Chunks that fill only part of a new piece stay on disk as *remnants*, with their hash on record |
| 2 | A piece's read began while a spot check of it was on its way, and paid for that chunk again | seeds 108, 118 | The read waits for the check |
| 3 | The seal's trailer was read before there was a store to count it in. After a kill, a peer passed `--max-reads` by one | seeds 223, 307 | Those reads go on a durable tab first |
| 4 | On a full tmpfs a tree lost all that had been read: files with holes left no room for the journal | `get-full-disk.txtar`, failing 17 times in 20 | Space is really taken when it is short, and before the vault is paid. Reads that have room get a second to end |
| 5 | A newcomer to a fleet that had inherited its data read 175 of 400 chunks under the quorum rule | restoring a test | It waits up to two patiences for the finished peers to sign in its place |
| 6 | All 61 peers with a downlink of 43 kB/s were still crawling 150 s after the other 439 had finished | 800 peers, seed 1 | See below |

**Thin downlinks.** I first took finding 6 for a fault of the test: claims from 800 peers are large beside 640 kB of data. Counting
bytes at 200 peers and 20 kB/s said otherwise. A slow peer had received 2,995 pieces and held 42% of the 800. Each of some 25 links
queues 16 KiB, which there is 20 seconds' worth; so links timed out, pieces were asked for again, and the starved peer called yet more strangers.
Calling them less often was not enough: 5 of the 17 slow peers were done by the deadline, against 3 without. With the links also sharing one second's
worth of requests, once most of them are seen to be slow, all 17 were done within 97 s.

**A peer stuck at depth 5** was once seen in `scenarios/hostile-checksum.json`, at an early commit. Three runs of it now held (seeds 1 to 3). Its cause was not
established; stalls that look like it were fixed since ([simulator.md](simulator.md)).

## Three tests that had been changed after they failed

- **The rollover test** had been narrowed to keep the piece size. That hid finding 1. It now covers the same, larger and smaller pieces.
- **The newcomer's bill** had been raised from its spot checks to half the dataset, under the crash rule too. That hid finding 5. It is 0 and 9 chunks now.
- **`TestSlowLinkPushesBack`** now fixes the sender's socket buffer. That buffer is the sender's and not the relay's, and the test still bounds
  all that the relay holds, so it is sound. The first version was never committed, so I could not confirm that its bound was looser.

## The audit's own mistakes

These checks were changed after they failed. The faults, seeds and deadlines were not.

- **Requests were dated when the vault got round to them.** Under load that was up to half a second late, and requests that had been sent
  before a `saved` event seemed to follow it (7 fleets). They are now dated by the kernel's time of arrival. The same seeds then showed none.
- **paid-once counted chunks that the peer never had:** those served to a process that had been killed (seed 310), and those whose request had timed out
  and been repeated before the vault answered the first (three were examined, of ten at 800 peers). Only a request made after the peer had had its time counts now.
- **paid-once took a burst of reports, read late, for time that had passed.** That chunk had been served half a second before a kill. The two seconds must now pass on the clock too.
- **Four paused peers died of a signal** in the first run, all at the moment when the shell that had started the audit ended. I did not record which
  signal. It has not happened since the audit was detached from its shell. It was seen once more without that, and was SIGHUP,
  which the kernel sends to a process group with stopped members when its shell ends.

### A second opinion

Someone who wrote neither the audit nor mete went over those changes.

| Change | Verdict |
|---|---|
| Dating requests by their arrival (6e12dde) | As strict. The promise is about asking. The kernel's date is good to a few milliseconds, and the simulator checks the same thing exactly |
| Chunks served to a dead process (9c04502) | As strict. They still count towards never-reread, read-bound and max-reads |
| Reports after a signal no longer count (a4100e6) | As strict. A peer that is stopping has stopped reading, so a chunk served then may never reach it |
| Only a request made after the peer had had its time counts (a4100e6) | **Too wide.** It also excused two requests that were both alive, as in finding 2. It now objects again if the two overlapped and came within 5 s of each other; a request times out after 20 s |
| Two seconds on the clock too (fd0ac7c) | As strict. Two seconds is the promise |

With all of these, 20 fleets of 6 peers passed at d9ea527 (seeds 7000 to 7019). An earlier run of the same seeds lost two paused peers to that SIGHUP.

## The second check

By someone who wrote none of mete or its tests.

| Run | Build | Result |
|---|---|---|
| `cmd/audit/all.sh 1000`: 200 fleets, with 5,192 launches | 734b0fc | all passed |
| the same script: 800 peers, checksum rule, seed 1001 | 734b0fc | passed, in 195 s; 6.6 shares at worst |
| the same script: 800 peers, crash rule, seed 1004 | 734b0fc | **did not start**, so the script failed: the run of the next row had its port |
| 60 fleets, seeds 2000 to 2059 | 5c7f2b5 | all passed |
| 800 peers, crash rule, seed 1004, by hand | 5c7f2b5 | passed, in 100 s; 1.7 shares at worst |
| 200 fleets, seeds 3000 to 3199, `--at-once 3000` | d65fbf0 | **69 failed**, by the audit's own fault; see below |
| The same 200, `--at-once 1200` | d65fbf0 | 199 passed. **Seed 3071 broke never-reread,** and was dealt with later; see below |
| 3,300 simulated nights; a minute of `FuzzStep` | 5c7f2b5; 734b0fc | all passed |
| The 27 planted bugs | 734b0fc and d65fbf0 | all caught |

**Seed 3071.** A request for chunks 405 and 406 is dated 0.5 ms after the `saved` event that covers them, and 1.4 ms after the peer's request for another piece.
It seems that both reads began just before the file's checksum matched, which settles every piece at once. The core calls such reads off, but `cancelRead` in
`internal/node/vault.go` only cancels a context, and `saved` does not wait for the read to end. So a request that is already leaving can reach the vault after `saved`.
The kernel's dates are good only to a few milliseconds, so the record cannot prove the order; but the code allows it, and I count it against mete. It can cost the reads
then under way, 16 pieces at most, and no byte is wrong. Holding `saved` until cancelled reads have returned would narrow the gap, though a request on the wire could still come late.
Neither mete nor the check was changed, and the seed was not run again.

**The 69.** To save time I ran 3,000 peers at once and not the script's 1,200, and the audit's own process used up its 20,000 descriptors. 58 fleets
did not run to the end, and 11 were called broken, because the recorder takes a file that it cannot open for an empty one. All 13 "wrong" outputs have the hash of
no bytes, and the same record has the true hash for each at the same modification time. The one peer that had "lost" its saved chunks called all of them saved again
0.1 s after its restart, with no read. The recorder is unchanged: this mistake raises false alarms and hides nothing.

### Changed checks

| Change | Verdict |
|---|---|
| The simulator's excuses and credit (019eb1d) | Stricter, but for one gap. A process that went deeper without cause, and died before its reads showed it, left its larger allowance to the next. Depth is now judged at its death too |
| Two requests at once (bf47028) | Stricter. It only adds an objection |
| Two planted bugs moved to tests of one core (408efa5, fcc3223) | As strict for those bugs, and both nights still run. But the new tests show only that each mechanism acts, and nothing shows any more that a fleet needs it |
| A lost repair is excused (9e2fe9e, as narrowed by 5c7f2b5) | Sound. It holds only from a rotten piece's drop to the next sync, and only if the bytes are then wrong |

### Reading as an attacker

I read `protocol`, `ledger`, `wire`, `merkle`, `mesh` and the TLS settings, and found no way to a wrong byte, an honest conviction, a panic or a link without a key.

- **Junk claims could make a peer think that it was late,** after which it took any liar's claim as in turn: 96 forgeries of 96 stood, against 6. Attackers that
  I wrote to use this cost at most 1.6 shares in the simulator. It was found separately and fixed meanwhile (473a612).
- **A note's name has 72 bits of hash,** so a liar can make two batches with one name in about 2^36 tries. Each peer keeps one, and that equivocation goes unproved.
  That is no worse than silence. Not tried.
- **Evidence is dropped when 2k + 64 checks wait,** and its link does not offer it again. That can lose a conviction, which costs reads. Not tried.
- `docs/protocol.md` overstated three things that are now qualified: convictions share the quorum's `--risk`, MD5 needs only a collision from someone
  who had a hand in the data, and a starved or late peer takes claims out of turn.

After that check, `saved` was made to wait 250 ms behind any cancelled request. That narrows the race of seed 3071 and cannot close it, since a request already sent may be delayed for any time. It had no test, and was replaced: see [vault-client.md](vault-client.md#calling-a-read-off).

## A review of the second round

By someone who wrote none of mete, from 1e534b4 to 07bec02, and two commits from before.

### Changed tests and checkers

| Change | Verdict |
|---|---|
| A lost repair is excused only from a drop to the next sync (5c7f2b5) | Stricter. The excuse used to last until the piece was saved again, across restarts, and needed no drop |
| Depth is judged at a process's death too (f2be060) | Stricter. It only adds an objection |
| The simulator lets a peer leave once all have *concluded*, not completed (5e44edf) | As strict. A peer may fail only where the hash is wrong, and nobody may complete there |
| A failed peer must learn that the fleet has; peers leave on nights with a wrong hash and faults (5e44edf) | Stricter. It draws the same numbers, so every seed keeps its faults |
| `get-wrong-seal.txtar` starts its fourth peer last (5e44edf) | Stricter. The objections are the same, and that peer now comes after the others have failed |
| The simulator uses quick roots under the crash rule (1f3d7c1) | As strict. It is what ships, and bytes are still compared with the truth |
| The rig's signatures are stand-ins (85309f5) | As strict for the core: they bind signer and digest, and any change spoils them. Ed25519 itself is left to `ledger`, the simulator and real fleets |
| `FuzzStep` has more moves, and stops at 2,000 bytes (85309f5, 98debbc) | Stricter up to that length, which is twice that of its seeds. Longer scripts are no longer tried |
| Planted bugs are passed by `GOFLAGS`; two were reworded (ae8d7d3, 5e44edf, edea226) | As strict. The same tests must fail with the same words |
| The lab's wiretap and `busiest` (ae8d7d3, 3d7e8ca) | They only add. A peer whose disk the lab has spoilt is excused from the new check for the rest of the night, which is wider than need be |
| The thin peer's test waits 2 s and not 1 s (d599e11) | As strict. The test was wrong: it failed at the commit that added it, since no peer reads in its first second while it dials. Its objections are unchanged |
| The patience test expects a quarter and three times, not an eighth and twice (2bca417) | It follows a change of those constants, towards caution. Not a fault test |

No fault test had been loosened.

### Reading as an attacker

I found no way to a wrong byte, an honest conviction, a panic or a link without a key. Each of these had a failing test first.

| Finding | Fix |
|---|---|
| **Shaky pieces passed the gate uncounted.** Liars sign the truth in turn, and then junk that they never open. Most pieces then want another reader, but do not count as lacking, so a starved peer's gate stands open. One of 64 read 265 pieces of 1,024, against a bound of 129 | Such reads have a gate that counts the shaky pieces too. Six simulated nights with 24 mixed liars of 64 took the same time and reads as before |
| **Builds that could not read each other's pulses took each other for one job,** under every rule but crash. A pulse had gained two fields, while those jobs kept their name | The greeting's version is compared too, and the operator gets a `mismatch` |
| One offer from a peer that called itself thin drew 8,192 receipts | Only an offer of one piece is taken as entrusted |
| A pulse dated over a century ago was echoed in one that could not be decoded. Only the liar's own link suffered. The fuzzer's new move found it | Such a pulse ends the link |

I first "found" that two pulses could overflow a date and keep the dead alive. That test went round the codec, which refuses such dates, and I took it and its fix out again.

Four *guises* in `internal/hostile` now lie in the pulse's new fields, and `FuzzStep` does too. One simulated night in eight with liars has a guise, and so does one liar in four in the audit.
2,395 such simulated nights passed, and so did 45 s of `FuzzStep`, at a13105a. The field for a swamped peer came later, and gives a liar nothing that silence does not.

Left as they are, and now in [security.md](../docs/design/security.md#what-liars-can-still-do): liars can run up the bytes between regions, through couriers as they could without; they can keep peers from exiting; and under
the seal rule their gossip can shorten the patience to its floor. Two more cost only time, and I did not try them. A courier's receipt leaves a moment before the piece is on its disk, so a request
that came at once would be answered with `Lost`. And `nearQuorum` passes over a quorum that is three quarters convicts, which then waits for a stall to bring more readers.

### The audit itself

- `all.sh` runs in a network namespace, so its ports clash with nothing, and runs no more peers at once than its open files allow.
- It prints the faults staged under each rule, and fails if one was not. That showed the direct rule's nights to have so few deaths that 2 series of 50 lacked a peer that never starts. They have more now.
- `audit watch` records power cuts and clock jumps, so that a verdict shows that they happened. No check reads the time of day.

I ran 15 small fleets this way, and all passed. I did not run `all.sh` at its full size, nor anything on real machines.
