# A manual by task, and a design in six pages

## The problem

At 05865751 the README and `docs/` had 83,000 words, of which 54,000 were in 34 pages of design. Each fix had added a clause, and each round had shortened the sentences, until pronouns stood where nouns should.
A model that played an operator could not act on the known issues, and had to reread single sentences. The pages for users linked into the design for things that users need, such as the events and the unusual servers.

## What was chosen

- **Pages by task,** as in restic's manual, and separate pages for look-up. No page for users needs a design page.
- **The page of flags is generated** from the help, and a test fails when it is stale. A page written by hand would have been a second list of a hundred flags.
- **Tests hold the manual to the program.** `cmd/mete/manual*_test.go` run the recipes as a user who is not root. `internal/doctest` checks that each flag in a command exists, and that each message in the tables is in the code.
- **Six pages of design,** one for each question that a reviewer asks. They keep the proofs, the formats and the limits, and give the reason for each mechanism.
- **Timers, thresholds and rare cases moved to the journal,** under "The rules in detail" in the entry of their decision. They were most of the old pages, and they change with each tuning.
  The audit's method moved to `cmd/audit/README.md`.

## What was rejected

- Joining the old pages into six long ones. That keeps every word, and nobody could read the result.
- Putting every threshold in a package comment. Most are already named constants with their own comments, so that would have been a third copy.
- Renaming `seat` and `night` in the code and in JSON. Flags, events and names on disk keep their spelling, and the rest would have touched hundreds of files for no user's gain.

## What checking the pages against the program found

| The old page said | The program did | Now |
|---|---|---|
| The README's first command copies Go's `api` folder | It refused, where Go came from a container image, whose files have ctimes in whole seconds | The first copy is of a published folder, which works on any disk |
| A vault's path may be `path` | It must start with `/` or `./` | The page says so |
| `--reuse`'s folder may be deleted | If it was replaced by a link to `current`, the natural last step of a move from rsync, the agent synced nothing more | The agent ignores such a folder |
| The manual links to the changelog | The packages left the changelog out | They include it |
| The table of errors has each message | One message had been reworded, and those of repositories were missing | A test checks the quotations |
| The table of metrics is complete | `mete_fleet_doubtful`, which an alert uses, was missing | It is listed |
| `mete status` says how many members may fail | After a rollback with no roster it said "1 of 0", because no node had needed a member slot | It counts `--members` |

## Installed outside the checkout

At be9608bb, mete was installed in two ways: with `go install` in a clone of a `file://` URL, and by unpacking the deb from `deploy/release.sh`. With each, the user `nobody` ran the README's nightly sync
with six agents on one machine, against MinIO. Only the address in `--join` and the paths in `--out` were changed. The first release had 252 MB, the second appended 2 MB, and the third step was a rollback.
All twelve copies were exact after the second release and after the rollback. The README's output is from the same script, on an earlier build of that day.
