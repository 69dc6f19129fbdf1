# The roll call

A peer used to leave once it held every member's farewell. A farewell is signed, relayed and recorded, so it outlives the run that it speaks of:
it may be last night's, from a disk or from a liar. And whoever missed the last one stayed for ever. [leaving.md](leaving.md) has the earlier rules,
and [docs/protocol.md](../docs/protocol.md#leaving) the present ones.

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
- [A clone](bug-clone-strands-original.md) can give its original's word.

**Cost.** One call for each pair, eight at a time. When the design was first tried, 1,000 simulated peers made 518,074 calls and exited 18 s after the last
`done`, where they had taken 8 s; 120 real ones took 7.1 s for 6.6. Peers with `--linger`, and agents, only answer. A peer that is run again alone exits after
about 34 s. The protocol became `mete/7`.

**The simulator** now draws leaving together with damaged disks, and syncs that take up to 30 s. Its excuse `stranded` is gone, and so is the one for any
damaged peer. `sim/leave.go` has what is left: a peer may wait if it lost data after it gave its word or was given up on, and a member has left; and nobody need exit
beside a member that lies or is gone for good. 21,000 new nights passed, and 1,000 each with no fast path and with a hostile one.

**A test that was replaced.** `TestARestartedPeerDoesNotLeaveWhileItDials` wanted an exit on recorded farewells after 18 s of silence, which is
the bug. `TestARestartedPeerLeavesOnlyIfTheOthersRefuse` keeps its first half, and wants the peer to stay through an hour's silence and to leave on refusals.
