# The manual, read by a newcomer

**Question.** Can an operator who has never seen mete do each task from the rewritten manual alone?

**Method.** A model reader had only README.md, the pages directly in docs/, and the program's help and messages, at 42916461. It built mete as the README says, and worked
as a user who is not root, with 33 MB of its own data, on one machine with only a loopback. The vault was a folder, and every node had the same host name. It read the code only afterwards.

## The tasks

| Task | Result |
|---|---|
| From nothing to a nightly sync on six nodes, and a rollback | Done at the first try with **five commands**: `publish`, `fleet secret`, `agent`, `status` and `release` |
| A first copy, `verify`, and a repair | Done |
| Publish, roll out and forget | Done, but the first roll-out matched no node and looked like a success |
| A test before the switch, and a job that holds a version | Done. The bad release was rejected, and the held version went when its job ended |
| `stage` over ssh, to the reader's own sshd | Done on one host, with a command after `--`. Two names for one machine failed, and named the cause. The Slurm recipe was only read |
| Move from rsync | Done. The node took 33 kB from its peers, and reused the rest |
| Add and remove a node | Done |
| Choose a fault model, and price it | Done. The plan's figures were those of the page |
| Pick a source | A path and `mete vault` worked. Python's `http.server` did not, although the table lists it |
| Monitoring | `status`, `--all`, `--web` and the metrics worked |
| Three mistakes: no `--release`, one node with another `--members`, and a wrong secret | The message or the log named each cause |

## What tripped the reader

| Trip | Mend |
|---|---|
| `--to 'n[1-2]'` matched no node, yet `status --wait` succeeded with "6 current" | The first line now says how many nodes have switched. The wait still succeeds, since a pattern that matches nobody is also the way to fetch a release early |
| That pattern looks like a range of `--hosts`, but `n[1-40]` would have matched only n0 to n4 | Such a pattern is refused |
| After a rollback with no roster, every node was called a follower, with a credit of 0.00 | Only nodes beyond `--members` count as followers, and the line of reads is left out |
| An agent's log named only folders such as `0002-499348ec615a-01225d29` | `switched` also names the release |
| An `astray` node's note gave hashes, and not the flag | The note points to the node's log, which has the flag |
| With a wrong secret, the last line of `status` listed every cause but that one | It lists that too |
| `verify` counted the seal's table in the size, and `plan` counted folders as files | Both are mended |
| The table of sources did not say that Python's server ignores ranges | It does now |
| The manual said that a path must start with `/` or `./`, but `vault/` works | The sentence is gone |

These were left until [the second reading](#a-second-newcomer):

- After a rollback, `Bill` has the reads of the release's first sync, beside a `Cost` of nearly nothing.
- `status --wait` waits out its whole time beside a node that has rejected the release.
- `status` says that its sums may leave out some nodes, even when every member has answered.
- With two of six members running, a node shows as `working` with a time left for about 25 s, before it says that it is waiting.

## Ten sentences

A script drew ten of the 1,122 sentences of prose, with Python's `random.sample` and the seed 69. The reader explained each, and then checked that against the code or the trial.

| Page | The sentence begins | The reader's explanation | Verdict |
|---|---|---|---|
| agents | `mete run` refuses a rejected version | The job does not start on a version that failed `--prepare` | Right |
| deployment | For a fleet with a roster, start from | That file is the template for the unit's settings | Right |
| flags | Every flag can also be set in the environment | Each flag has a `METE_` variable and a TOML key, but a file can hardly name another file | Right, and so was the exception |
| agents | With no URL, `mete agent --config FILE` syncs | One process with one port syncs each `[dataset]` table | Right |
| permissions | A recursive command that changes a folder | It becomes a `FOLDER/**` line. **The reader could not say** how mete knows that a command was recursive | mete infers that when all entries have changed alike. The sentence is rewritten |
| performance | It needs a daemon at the source | rsync, as measured there, is served by one machine that sends each peer a whole copy | Right, but only with the sentence before it |
| roster | This waits for all three | `status --wait` exits with 0 only when the three agents have the new version | Right |
| sources | Widening the choice reads only the new files | More `--include`s keep what is there, and fewer remove files | Right; not tried |
| rsync | With a published release or a seal, mete also takes | `--reuse` takes the matching pieces of a changed file | Right, and seen in the trial |
| sources | A manifest says what a version contains | It is a seal or a list of checksums | Right |

So the reader explained nine of the ten.

## Files as people save them

The same reader had a tool write each kind of file again in other forms, such as with CRLF, a byte order mark, UTF-16, stray spaces or a spreadsheet's quotes.

| File | Forms | Same result | Refused | Changed on purpose, and read so | Misread |
|---|--:|--:|--:|--:|--:|
| Hosts for `fleet init`, as text | 11 | 9 | 2 | 0 | 0 |
| The same, as a table | 43 | 17 | 25 | 1 | 0 |
| Hosts for `stage` | 11 | 10 | 1 | 0 | 0 |
| Settings | 28 | 19 | 8 | 1 | 0 |
| `--files-from` | 12 | 11 | 1 | 0 | 0 |
| `--checksums` | 12 | 9 | 3 | 0 | 0 |

One refusal did not name its cause: a hosts file with bare carriage returns had "9 fields" on its first line. Such a file is now read. A list of checksums with spaces after its names
is still refused, with the name in quotes, because a name may end in a space. The other refusals name the line or the value, or say what is missing.

## A second newcomer

Another model reader did each task again at 3e0a9b42, with only the README and the manual, as a user who is not root. Seven nodes had their own network namespaces, host names and disks.
The vault was MinIO, three nodes ran the user's own sshd, and Slurm was a real one with four of those nodes in the job. Every task succeeded at the first try.

mete was installed outside the checkout in two ways: with `go install` in a clone of a `file://` URL, and from the deb of `deploy/release.sh`. With each, six agents did the README's nightly sync of 32 MB, a second release and a rollback.
Only paths were changed. All twelve copies of the second release were exact, and all twelve nodes went back.

| Trip | Mend |
|---|---|
| `status --wait` waited out its time beside a node that had rejected the release | It exits with 1 once the vault has been checked, and every node that is not current has rejected that very version. A rejection alone proves nothing, since the node may not have seen the next release yet |
| With two of six members running, `status` gave a time left | Its text says that the time is unknown, and how many members are absent. The page, the metrics and the JSON keep their estimate |
| `status` said that its sums may leave out nodes, though all had answered | It says so only if a known node or a member is missing, or if the fleet has `get`s that are on no roster |
| After a rollback, `Bill` seemed to contradict `Cost` | The line says that it counts since the version's first sync |
| `publish --dry-run` said that it would upload 34 MB, and S3 then took 8.4 MB | It says "up to" |
| The manual gave no command to build the image | It does now |
| The manual's output of `verify` had an old size | It is corrected |

Ten of 1,272 sentences were drawn with the seed 70. The reader explained eight, and was right about those. It could not say what "36 tries at one version" were tries of, on the page about `stage`, which is rewritten.
Nor could it explain a sentence of the known issues, about members that "must have seen the follower exit", without its paragraph.

All the tasks were done again at e43d518c, with mete installed from a `file://` URL. Each succeeded, and the wait beside a rejected release ended after 4 s of the 20 that it was allowed.
