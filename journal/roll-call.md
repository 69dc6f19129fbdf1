# The roll call

[Partners](partners.md) have replaced it.

A peer used to leave once it held every member's farewell. A farewell is signed, relayed and recorded, so it outlives the run that it speaks of:
it may be last night's, from a disk or from a liar. And whoever missed the last one stayed for ever. [leaving.md](leaving.md) has the earlier rules,
and [docs/design/leaving.md](../docs/design/protocol.md#leaving) the present ones.

**The idea.** TLS says who is speaking, and that it is speaking now. So a peer leaves on each member's own *word*, given over a connection of this
run. Words are never signed, relayed or recorded, and so cannot be replayed. Farewells remain, to say when it is worth calling.

**Why there are clocks.** Somebody must leave first, so some calls find nobody, and a member that left early looks like one that is late. A peer
gives up only on a port that refuses, and only on a member that has finished this job at some time. Silence is never enough, so a paused or cut-off member is
waited for. The faulty alone cannot make up the (k+f)/2 refusals that count as "the fleet has gone". No clock here touches bytes or the bill.

**What cannot be mended.**

- A fleet that has left looks like one that has yet to start. So a straggler never reads more unasked. It says which `--overdraft` would do, and gives way to the next run.
- For the same reason a peer that is done, and comes back after the fleet has given it up, stays if it lacks a farewell. It gives way too.
- On a night when nothing has changed, a reinstalled node that is over ten minutes late finds the fleet gone.
- A firewall that rejects looks like a closed port. One that drops packets for closed ports keeps a lone rerun waiting.
- [A clone](bugs/clone-strands-original.md) can give the word of an original that is not there.

**Cost.** One call for each pair, eight at a time. When the design was first tried, 1,000 simulated peers made 518,074 calls and exited 18 s after the last
`done`, where they had taken 8 s; 120 real ones took 7.1 s for 6.6. Peers with `--linger`, and agents, only answer. A peer that is run again alone exits after
about 34 s. The protocol became `mete/7`.

**The simulator** draws leaving together with damaged disks, syncs that take up to 30 s, and flipped bits. Of 20,000 nights, peers leave on 6,606: 3,058 of
those have damage, 2,172 slow syncs, 858 a flip, and 124 all three. It once let every peer stay beside any faulty one, and after any damage. Second readers found that too
wide. Now a peer that is still running at the end needs one of the excuses in `sim/leave.go`, each judged by what that very process has heard, and `mete-lab sim` counts them.

| It waits for | Only if | It would see the same if | Nights of 40,000 |
|---|---|---|--:|
| A liar | Some honest peer has not convicted it, or it has polled this one | The liar were honest, and slow | 12,249 |
| An unfinished member | That one never finished, is at its ceiling or too late, or died at work before the two had each other's word | It were about to come back, or go on | 10,829 |
| A silent member | It is paused, dark or cut off for good, and the two do not have each other's word | It had been reinstalled, and then cut off for a while | 601 |
| A lost farewell | The member is gone, and no running honest peer has its farewell. If it left in good order, this peer's disk must have been damaged, or it was run again under a wrong hash | It had never finished | 1,021 |
| A member that too few saw finish | It is gone, most are not, this peer had work, and no more saw it finish than can lie | It were late, and liars had replayed its farewell | 10 |
| Data (`tooLate`) | It had finished, and found the loss after the first exit, or too late to call that peer. More than f are gone, and too few have the copy to be believed | The fleet had yet to start, when reading on would raise the bill | 23 |

Only the last leaves a peer without its copy, and `TestDrawnNights` allows it on 3 nights of 300. Under the direct rule nobody is excused.
A peer that leaves is held to more as well: a poll takes a word back, and a port that picks up starts the wait anew.

**A test that was replaced.** `TestARestartedPeerDoesNotLeaveWhileItDials` wanted an exit on recorded farewells after 18 s of silence, which is
the bug. `TestARestartedPeerLeavesOnlyIfTheOthersRefuse` keeps its first half, and wants the peer to stay through an hour's silence and to leave on refusals.
