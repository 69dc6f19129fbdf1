# A seed in place of the keys

*5 January 2027. A job's name covers the roster's names and a random seed, and no key. It stands.*

The reader orders are drawn from the job's name, and that covered the members' keys. A member that makes its own key
could try out keys offline until the orders put its allies at the head of some piece. Now `mete fleet` draws a seed
after each change of seats or keys, so whoever chose a key did not know the seed that goes with it. A move to another
address draws none, and neither does `fleet init` with the same hosts.

**A roster with no seed.** Refusing it would stop a fleet that only crashes, for no gain. Falling back on the keys would
keep the weakness, in silence. So it is accepted with an empty seed, unless peers may lie and no `--seed` is given.

**Older names.** Jobs used to keep the names that older builds gave them, at the price of a second version number and a
stored choice of root. Both are gone. A file, a tree and an agent's folder made by `d013375` were tried by hand: the new
build verified the first two and replaced them as its own, and left the agent's old version in place. It reused none of
their bytes.

## What went wrong

- The simulator drew its orders from the same name. With the new names its tests all passed, but three planted bugs were
  no longer caught: their pinned seeds had become other, harmless nights. The simulator now names its jobs itself
  (`sim/name.go`), as they were named before, and all are caught again.
- `stage.sbatch` made its roster afresh for each run, from keys that the nodes keep. With a seed, a job that was queued
  again would have started over. It now keeps the fleet's folder on the first node. That was not run under Slurm.
