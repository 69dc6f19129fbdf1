# Quorums that stayed short

**Decision:** a quorum excuses a member from signing only if no convict has voted in it. And the offers of neighbours put off a read only while the piece may have a quorum that the member has yet to see.

## The question

300 forgers among 800 members, with no hash, took 2.8 to 3.3 floors on one machine whose processors were 90% busy. [Some claims seemed to arrive very late](exact-reads.md#without-the-switch).
Did the processors set that time, or the protocol?

`bench/forgers.py` played it on 100 machines with four cores and eight peers each, in three regions. The data had 40 MB, and each machine had 64 Mbit/s, so a floor is 40 s. The build is de5217c7, and each run was made once.
Only the logs of 35 machines were fetched. Those were the smallest, so they have 227 honest members and few forgers. All 227 reported the same digest.

| Seconds until a member, at the median, at 90% and at worst | With no liar | With 300 forgers |
|---|--:|--:|
| Has made its last read | 7, 8, 21 | 49, 50, 76 |
| Holds half | 28, 34, 42 | 25, 29, 36 |
| Holds 85% | 41, 47, 50 | 43, 44, 46 |
| Holds 95% | | 50, 50, 75 |
| Is done | 45, 49, 51 | 77, 78, 79 |
| Floors; the worst member's shares | 1.27; 16.0 | 1.97; 95.9 |

The vault's throttle holds the reads to about 49 s. After that members stood at 98.5% for 10 s, and gained the rest piece by piece. So the processors account for the difference between 2.8 floors and 2.0, and the protocol for most of what is over 1.25.

## The causes

The simulator shows the same tail from 100 members up, once its links, vault and pieces have that night's proportions. Every 8 s we printed how many claims of honest signers each member held, and how many quorums.
At 80 s all 125 honest members of 200 held the same claims, but their quorums ranged from 666 to 766 of 800. So our first guesses, the pacing of signers and the wait for a note, were wrong.

1. **Members differ in the convicts' votes that they hold.** A forger signs the truth for most pieces, and those votes count. But nobody fetches a signer's claims once it is convicted, so each member has what it happened to fetch before.
   A member that had a quorum with their help did not sign. The others counted on it as a live reader, and waited.
2. **A member skipped a read if all its neighbours offered the piece,** which was meant for latecomers. "All" is the four or five near neighbours that it has dialled, and a reader offers a piece before it has a quorum.
   Where a fifth of the fleet reads each piece, that happens by chance. The member could not pull the piece, which was not sure, and did not read it until it had stalled twice.
   We found this by printing each short piece's order with its votes. Every one had a single gap, at an honest member with credit to spare.

## What each change gained

These are single simulated nights, in which three members in eight forge. One copy takes 80 s on a link, and a member's own reads do not cross it.

| | 100 members | 200 members | Worst shares, of 200 |
|---|--:|--:|--:|
| Before | 91 s | 126 s | 61.6 |
| The second mend alone | 99 s | 126 s | 61.8 |
| No convict's vote counts for a reader, alone | 73 s | 96 s | 62.2 |
| That, and the second mend | 70 s | 86 s | 62.2 |
| **A convict's vote spares a read but not a signature, and the second mend** | 68 s | 86 s | 61.8 |

With real processes, 39 forgers among 104 on four busy cores took 98 s at 454b74cf, and 69 s now. Honest members used 15% less processor time, and the worst read 34.6 shares against 33.9. Each is one run, beside another fleet.

The form in which no convict's vote counts was as fast there, but read 37.7 shares. Where convictions are slow, members hold many such votes. In simulated nights on busy processors it was 4 to 12% faster than the kept form, and 7% dearer.
The first try of the kept form gained little, at 109 s, because a new quorum began no survey, and so the member never noticed that it owed a signature.

## What it costs

Members sign for pieces that they have not read, which they could already do once they were sure. With 400 members and no convict's vote counted, that made a fifth more claims, in as many batches. So there are no more signatures to check, and control traffic rose by 5%.

## What stands in the way

- **The reads.** Among 800, a member reads over 90 shares, as if the forgers were silent. At the vault's rate that takes 1.2 floors. Only [`--exact-reads`](exact-reads.md) lowers it.
- **Signatures.** Every member checks every batch. That is 7% of the processor time among 104 members, and grows with the fleet, to a sixth among 800. Surveys take 4%. We found no single waste in the profile, and changed nothing for it.
- **A liar can keep the second cause alive** if it holds most of a member's links, by offering claims that it never hands over. That member then waits as it did before.
