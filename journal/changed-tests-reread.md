# The changed tests, read by a second model

A test or an outside check may be replaced only by one as strict, and someone who did not make the change must confirm that.
A model read the diff of every test, scenario, simulator rule and outside check that was changed or deleted since a45b5564, beside its author's stated reason.
It also listed the test functions and planted bugs that no longer exist, and looked for each one's heir. These verdicts are model-labelled, and come from reading, not from running mutants.

**The last commit read is f5817b8d.** The reader's own changes, to the tests of the cloud stores, were read by a third model, which found none looser than in a45b5564.

## Sound
| Change | Why it asks for no less |
|---|---|
| `--skip-unfit-seal` became `--allow KIND` in about fifteen tests | Only the flag changed. One test gained two refusals |
| Marks of known bugs were removed | Each test now demands the good outcome |
| The tests of a lagging mirror, and of the inference of time zones | The inference is gone. A table of fifteen mirrors refuses every lagging one that the old tests had, and more |
| The tests of `mete vault` on images and FUSE | The vault now hashes such files. The new tests change bytes through a mapping, which the old ones expected to fail. Former ETags are no longer given, which costs one more read and is in the changelog |
| A moved `current` is `pinned`, not `failed` | A deliberate change of the event. A backup that lacks the record is now a reported pin, and whole backups are new cases |
| The tests of pruning under a hook | The race that one tested cannot occur, as one goroutine now prunes. A race with holds took its place |
| An agent that has lost its claim no longer logs a refused pruning | The test still checks that the version stands after two runs of the hook |
| A takeover with no room now stops | Deliberate. Its heir tries four failures, and the crash test moved and gained power cuts. Two tests no longer run on the disk in memory |
| Another protocol is refused, a job's ID has no modes, and `stage`'s seeds share one risk | Each asserts the new rule as exactly as the old |
| The simulator excuses fewer misled peers, and the lab runs at the default niceness | Stricter |
| An unknown name that gets 502, and a marker that is a link to nothing | Not mended. The expected failures became tests of the refusal and its way on, and the manual states both as limits |

## Outside checks
| Check | Diff | Verdict |
|---|---|---|
| disk-damage-is-published | Adds `: > events1` before the peers start | Sound. Its reader could open that file before the shell had made it |
| new-roster-undoes-rollback | `run.said("failed")` became `run.said("pinned")` | Sound. It only waits for the link to be noticed |
| pruning-deletes-running-jobs-data | A second copy adds `--keep 1` | Stricter |
