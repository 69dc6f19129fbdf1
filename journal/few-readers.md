# Few readers for a small change

**The problem.** On 800 real agents in three regions, a night with 1% changed had its last piece everywhere after 12 s, though the median job had started after 3 s.
Each of about 130 pieces had one reader, fixed by the order, and everybody waited for the slowest. With `--members 800`, the gossip about seats also cost each agent 1,760 kB.
[The design](../docs/design/scheduling.md#a-job-with-little-to-read) has the rule. `go test ./internal/sim -run LaterNightOfMany -later 3` plays the night, and has flags for its variants.

## Options

| Option | Outcome |
|---|---|
| A second reader after one second, if little is lacking | A prototype gained 2 s of 9.7. The slowest of two readers is still late, and the stall does not count while the fleet gathers. |
| Pass over the members that nobody has heard of yet | Rejected by argument. A member that starts just after it was passed over reads its pieces again. With starts over 1.5 s that is about half of them. |
| Flood a claim for each piece before reading it | Rejected by argument. Hundreds of members start within one crossing of the fleet, so most claims would collide. |
| Order the readers by the time at which they started | It needs a common clock. |
| **Members volunteer until there are enough** (chosen) | The set only grows, takes 100 bytes for 800 members, and stops growing one crossing after it is full. Seats are the same thing, so one rule serves both kinds of fleet. |

Nothing changed in `budget`, `order` or the gate. Every read of the crew is on credit, which is why the crew has three times the members that whole shares would need.

## Gains

These are simulated. Jobs start after 0.8 to 2.6 s, at a median of 1.75, and 4% of them start up to 6 s late. Each figure is the second at which nine tenths of 150 agents had every piece, for four seeds.

| | A roster | Seats | A roster, with a tenth frozen |
|---|--:|--:|--:|
| Before | 6.2, 5.4, 5.7, 5.9 | 7.1, 6.8, 6.1, 5.9 | 7.5, 8.0, 6.6, 6.0 |
| **With all changes** | **3.7, 3.5, 3.3, 3.2** | **3.4, 3.4, 3.5, 3.7** | **5.5, 6.5, 4.3, 4.9** |
| Without the crew | 5.3, 5.3, 5.1, 5.2 | | |
| Without the rounds | | | 5.9, 11.5, 6.1, 5.8 |
| Without the choice of importers among those that have begun | 3.6, 3.5, 3.4, 3.7 | | |
| Without seats that count after 0.1 s | | 4.1, 4.3, 4.4, 3.8 | |
| Without several exporters for each page | | | 5.3, 6.5, 4.2, 5.4 |
| Without requesting pages first | 3.6, 3.6, 3.2, 3.0 | | |

The frozen column and the rows that leave something out still had the wider window that is listed below as a failure.
The last two changes show next to nothing here. Several exporters of a page took the ninth decile of the table from 5.5 and 5.0 s to 3.3 and 3.0 s among 30% of withholders.
Pages are requested first for the sake of first nights, on which an earlier prototype of that had the table at the median agent after 5.1 s in place of 17.3.

With 800 agents and one seed, nine tenths had every piece after 3.5 s on a roster and 3.6 s with seats. With the slower starts of the real night, a roster took 4.0 s at the median in place of 9.7.
With seats, each agent had 65 kB of control traffic in place of 1,762. An agent that starts after the others have finished takes 0.4 to 0.8 s.

On 48 real agents with four cores between them, in three regions 60 to 140 ms apart, the median agent held everything so many seconds after the median start:

| | Before | After |
|---|--:|--:|
| Seats | 3.0, 2.5, 3.2 | 1.8, 1.6, 2.0 |
| A roster | 1.4, 1.8, 1.3 | 1.5, 1.4, 1.2 |

The roster gained little there, since the change had few pieces and no agent was late.

## The last few pieces

On 800 real agents the bulk of a change arrived within a second, and the last few pieces took up to 3 s more, with idle links. The timelines showed two causes.

- **A region that began 0.8 s late** had 595 of 600 pieces at 4.3 s and the rest at 6.3 s, though all were on offer abroad. Two of its 264 nodes were drawn to fetch each such piece, so for one piece in seven nobody was. The number doubled only with each round.
- **A slow reader** was replaced late, since each gain of a quarter put the round off. Everybody stood at 4,681 of 4,695 pieces for a second.

Now the number of nodes that fetch a piece from abroad doubles with each grace of about 0.2 s, and the first round begins a grace into the last quarter. A slow neighbour's requests are hedged after half a grace.
The simulator shows both causes with `-later-starved` and `-later-behind`. These are ninth deciles of 200 agents, in seconds, for three seeds. The three parts were not measured apart.

| Night | Before | With a grace as long as all the work takes | **With a quarter of that** |
|---|--:|--:|--:|
| A roster, with 4% short of processors | 4.4, 4.7, 3.4 | 3.7, 4.0, 3.5 | **3.4, 3.6, 3.4** |
| The same, with a region 0.9 s late | 5.1, 5.8, 5.7 | 4.6, 4.9, 4.4 | **4.4, 4.1, 4.0** |
| The same, with seats | 4.4, 4.6, 4.2 | 4.2, 4.4, 4.3 | **4.3, 4.5, 4.2** |
| Seats, with 4% frozen | 5.8, 4.7, 3.7 | 4.3, 4.4, 3.5 | **4.2, 4.0, 3.5** |

The fleet read the change 1.00 to 1.10 times, as before. Each changed piece crossed to a region 1.2 to 1.9 times. None of this applies while the table may yet show a large change, so a first night is untouched.
The second and third rounds were hastened too at first. They keep their length, since they multiply the readers and bring in the whole fleet.

## Costs

- The fleet reads the change 1.00 to 1.03 times, and up to 1.18 times when a fifth of it freezes. With a vault that takes 2 s to answer, it read it 1.5 times.
- Two parts of a fleet that are cut off from each other can each form a crew and read the change, if each has members in regions that hold most of the fleet. The credit bounds that.
- A night on which everything is new took as long as before, within the spread between seeds, and had the same bill.

## What failed

- **A window of eight pieces on far links** gained under 0.1 s, and was removed. A member of the crew has only one or two pieces to send.
- **Moving seats to a region that began late** cost that region 1.5 s on real agents. The move waited for calm, and the old holder stopped exporting what it had read.
  Such a region now fills spare seats at once, and fetches from finished nodes abroad. With regions that start 0.6 s apart, the ninth decile went from 3.7 to 6.0 s to 3.7 to 4.0 s.
- **A crew that grew when the table showed the work** put late members in the way. It now has a floor, and grows only if it is a third short.
- **Rounds that began anew at each gain** took 2.3 s to replace a frozen reader. A gain now puts a round off by half of its length.

## What still stands in the way

- **The table comes before the data.** Each takes a read and a crossing, which is 0.5 s over 140 ms, as a new connection's window must grow. The crew forms in about 0.4 s more.
- **A frozen or withholding reader costs a round of 1 to 2 s,** and can cost one for the table and one for the data. With 30% withholding, nine tenths had everything 3 to 4.5 s after the median start.
  Two readers for every piece would hide most of that, and would double the bill.
- **A false crew costs two rounds.** When every list named a third of the fleet that never started, nine tenths were done 4.6 s after the median start.
- Each agent still receives about 800 messages, of which 350 are offers.
