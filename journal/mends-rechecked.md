# The trials' own mends, rechecked

**Problem.** Two trials ([fixes](fixes-tested-from-outside.md), [manifests](manifest-trial.md)) mended what they found, so those mends had only their authors' tests.

## What broke

| Case | Seen | Test, which failed first |
|---|---|---|
| The source has closed the top folder, or a single file. The operator closes it too. The source opens it | The copy opened to all, against the manual | `TestACopyThatTheOperatorClosedTooNeverOpens` |
| The source closes its top folder with no new data, and opens it again | It stayed closed for good | The same |
| A maintenance page is served for `alps.heightmap` | It replaced the file, as the name has `htm` in it | `TestAMaintenancePageIsKnownByAnySpellingOfItsType` |
| An agent is killed during its hook, and the next takes a release | It pruned the hook's version | `TestTheNextAgentDoesNotPruneUnderAKilledAgentsHook` |

**Modes.** The top of a copy could simply never widen, but then one release from `mktemp -d` would close every node for good. A `chmod` that changes no bit still moves the change time, so the top widens only if that is as mete left it.
A crash, a repair or a hook's file leaves it closed, which is the safe side. Below the top, links between versions move change times too often, so such a `chmod` is still lost there.

**Hooks.** The next agent waits for the guard's lock before it does anything. To defer pruning alone would have needed a record of the old hook's version, and would not cover `--keep 1` sharing its files.
The wait ends after a minute, or a hook on a hung mount would stop every release.

## What held

- **Modes:** a real `chmod`, `chgrp`, a top folder made beforehand, a umask of 077 at arrival, and the user's own hard link all kept their privacy.
- **Buckets:** versitygw and MinIO, the second also with KMS. Objects put whole, in one part and in two were read as a tree, as a file and over plain HTTP, after a rerun, a metadata copy and the same upload again.
  No rerun stopped or paid. MinIO gives a new ETag to every write under KMS, and to a metadata copy of parts, and those are read again, as they must be.
- **Idle agents:** a seal whose ETag is an mtime costs one chunk in 60 times `--every`, so 24 a day by default, and fewer in a fleet of over 60. `TestAnIdleAgentPaysForItsSealOnlyOnceInManyChecks` now holds that pace.
- **Changed tests:** `TestAGetThatCannotPayForASealWaits` still uses its ceiling to the last chunk. The case "never more open" was weakened on purpose, which is how the single file above came to open.
- **The 55 known issues of 991d55c:** each is mended, an assumption, a safe stop or still listed. Two mends were partial, and the manual now says so: old-forgery-is-inherited and orphan-hook-runs-beside-next.

## Left

Both concern an object that was uploaded as one part (its ETag ends in `-1`), and then again with the same bytes. They have [since been mended](placeholder-etags.md).

- Over plain HTTP, both sound stores now stop with `has been written again`. mete does not ask for parts there, so they look like a gateway with a constant ETag. An `s3://` URL, a manifest or `--trust-mtime` goes on.
- In an `s3://` tree, `--trust-mtime` has it read again, and drops the sum that its ETag gives. To know better would take requests for each object at every look.
