# Upgrades, tried with the real programs

**Problem.** The importer's tests use archives of old state. Nobody had run the old programs themselves against the new layout of pieces, on every path.

**Method.** Four peers of an old release synced a file or a tree of 42 files, with that release's roster and seal. The vault was nginx, versitygw or `mete vault`, drawn at random, behind a proxy that noted each
peer's chunks. The new build (51a01f6f, and 3e395454 for the later half) then took over, and synced one more release. Each copy was compared with the source, and given to `mete verify`.

| Old release | Fleets | What varied | Saved chunks read again |
|---|--:|---|---|
| 991d55c | 80 | `get` or `agent`; file or tree; five rules; finished, finished with a new release waiting, killed half-way, or killed half-way through a second sync | None |
| 0790001 | 80 | The same | None |
| d013375 | 40 | The same, but only finished copies | All, unless a hash vouches for the file |

Three fleets first failed by the trial's own mistake, which gave an agent `--sha256`, and were run again with `--checksums`.

**d013375 needs three steps,** which [the manual](../CHANGELOG.md#0790001) now gives. Its roster has no seed, its seals cannot be read, and its records [name no object](packs.md). An agent waits for a new seal.
With the steps, six fleets read nothing again. A seventh did, as it must, since it also went from `--faults crash` to `byzantine` with no seal. 0790001 and 991d55c read such a copy again too.

**Commands.** Every command and flag of 0790001 and 991d55c still exists. The 36 command-line scripts of 991d55c were run against the new program, with `METE_FAULTS=crash`, and 33 passed. The other three stopped at their first difference:

| Script | Difference |
|---|---|
| `get-bad-flags` | `--fleet` is no longer needed, as the upgrade notes say |
| `seal` | A stale seal stops a tree, as they also say |
| `plan` | It no longer advises making each zone a region |

**Not tried.** Fleets large enough to need a seed, and a fleet of mixed builds.
