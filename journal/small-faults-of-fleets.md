# Seven small faults

**A finished peer never exited** (`mete-lab sim --seed 740001502`). It had released four partners, and then a fifth died before it had heard that one finish. The four could have been its witnesses,
but they spoke only to partners that had not released them. Now a partner that asks again after its release is told too.

**A peer left too soon** (`--seed 910028828`). A finished partner died behind a partition. Its port had refused this peer, but their call still seemed open when this peer finished.
So the partner counted as told, and got 30 s to return, not ten minutes. Nothing said on a call now counts as told once the port has refused. Letting a later answer lift that doubt failed, since the answer was an old one.

**A staged command's children outlived `stage`.** The hook's guard became package `guard`, and serves both. The first version had SIGTERM mean both "pass this on" and "your parent has died", and told them apart by its parent's ID.
An outside test broke that in five tries of six: the signal comes when the parent's thread dies, before the ID changes. Our own test had missed it, since its command ignored SIGTERM.
The parent's death now has its own signal. A command that dies by a signal also takes its descendants with it.

**The median time left** was that of the peers still at work. It now counts those that are done.

**A misled peer failed after 30 idle seconds.** With `--patience 2m` and one member away for five minutes, it did so in 8 simulated nights of 48, while the others were still waiting to read.
The first mend always waited eleven minutes. That was wrong: where all peers of a short job were misled, the user waited as long for an error, and a test timed out.
It now adds twice what the others add, for a long job or a long patience. It is still a timeout, so a longer outage of the vault can fail such a peer. It then publishes nothing.

**Three hosts billed 5,278 chunks for 4,203. Not mended.** In a job of a tenth of a second, a host whose port refuses is taken for gone after about half a second.
If it starts while the others' reads of its part are under way, it reads that part too, since peers announce pieces and not reads. Of about 40 runs with one host 0 to 1.5 s late, three billed 4,516 to 4,877 chunks,
all with delays of 0.5 to 0.6 s. The rest billed 4,204. The excess is at most that host's part. A longer grace would only move the window.

**A latecomer among finished members was slow,** which those runs showed. Where peers may lie, it took 3.6 s for 42 MB on the loopback. It has nothing to give, so its requests waited for the next tick, though no limit applied any more.
They are now served at once, and it takes 0.1 s.

## Tests

`TestAStagedCommandDoesNotOutliveStage` now also starts a child and a detached child. `allFinishExactly` takes further faults, and its earlier callers give none.
`TestAGuardSparesAProcessThatHasTakenADescendantsID` moved to `guard`, unchanged.
