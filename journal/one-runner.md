# One runner under get and agent

**Problem.** `fetch.run` and `agent.attempt` each wrote out resolving, inheriting, making room, starting and retrying. Each watched the seal in its own way, and steered by matching strings. A command for staging, and an agent with several datasets, would have needed more copies.

**Choice.** `runner.Runner` does those steps for one version, and has no state outside itself. A `Target` is what differs.

| First sketch | What it became, and why |
|---|---|
| `Prepare` returns the output and older copies | It fills in a `Place`. The agent also chooses whose permissions to take, and `get` filters the events of its second copy |
| `MakeRoom` | `Recover`, which hears of every failure and how far the try came. The agent also leaves a folder whose record is lost, and `get` must learn that a finished output is unfit |
| `Commit` | The same. It follows each repair too |
| | `Begin`: `get` takes up what it learnt under a late seal, which must follow the inheriting |
| | `Check`: the agent watches its folder while the node runs. It is called from the same goroutine as `Commit`, so a target needs no lock |

`SealWatcher` decides for both when the vault is asked about the seal. `get` has the runner follow the vault. The agent does not, since it must also watch while no job runs.

**What changed in passing.** An agent's checks that strangers prompt are a second apart, as `get`'s were. A sync that fails while the agent's disk is away reports that as the cause.
The five flags of the agent's loop are one `condition`.

**Names.** In package `agent`: shelf is `versions`, sighting `observation`, pursue `sync`, and port `notifier`. `shelf_test.go`, `night_test.go` and `rest_test.go` are `versions_test.go`, `sync_test.go` and `watch_test.go`, with the same tests.
