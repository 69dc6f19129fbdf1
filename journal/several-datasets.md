# Several datasets in one agent

## The problem

The port is in the roster, so three datasets needed three rosters, ports and service units. Two agents on one roster either failed with `address already in use`, or split into two jobs and waited.
An agent could not be told to work only at night, either.

## What was built

Each table `[dataset.NAME]` becomes one ordinary agent, with its own flags, roster, source, budget and folder. They share a `mesh.Host`, which routes each call by the name in its TLS hello.
Nothing queues them. Agents that took datasets in different orders would look crashed to each other, and read each other's shares.

A test runs twelve datasets on two agents, for at most 1.25 copies of each. Another has one dataset denied and one whose reads hang: the third finishes, and so do the two once the vault is mended.
The memory of a dozen large datasets at once was not measured.

| Question | Choice | Why |
|---|---|---|
| Does the environment override a table? | No; only the command line does | `METE_FAULTS=crash` in a unit must not undo `faults = "byzantine"` for one dataset |
| A dataset cannot start | It is reported and retried, with waits that double up to 15 minutes | A lone agent exits instead, which here would stop the other eleven |
| A mistake in one table | Status 2, before any dataset begins | The operator is there to see it |
| Progress bars | Log lines instead | Several bars would overwrite each other |

## Hours

Hours gate the beginning of new data, and nothing else.

- **A sync is not paused when the hours close.** Nodes whose clocks differ would stop at different moments, and the rest would spend their credit on them.
- **The default zone is UTC, not the machine's.** In a fleet over three regions, local time would start each third alone.
- **A version that is on the disk is served at any hour,** so a restart or a new roster by day costs nothing.
- **An order overrides the hours only where nodes do not lie.** Elsewhere agents take no other's word for an order, so one would start alone.

The first check of overlapping folders compared only paths that exist, and so passed `x` and `x/y` on a first start. It now compares the parts that are still missing too.
