# Knowing how a sync went

**The problem.** Nothing gave a sync's cost in the units of a bill, progress had no rate, and `status` exited with 0 whatever it saw.
In [a newcomer's trial](newcomer-trial.md) it said "3 done" just after a new release was sealed, and meant the old one.

## Counting the cost

| Option | Verdict |
|---|---|
| Print the job's count of reads | It is charged before each read, outlasts restarts, and omits checks between jobs. An unchanged night showed the last night's reads. |
| Count calls of `source.Source` | Not built. One call may be many requests: pages, redirects, confirmations. |
| Count requests as the HTTP transport writes them, and bytes as answers are read | Chosen. Requests for credentials and for a seal on another web server are left out. |

The line is not part of `done`, because a `get` still checks the vault while it serves. Each line covers everything since the last one,
so the lines add up. Against nginx's access log, with 315 MB:

| Run | Reported bytes, requests | nginx |
|---|--:|--:|
| Three agents, two releases, then stopped | 314,671,378 and 1,367 | the same |
| One agent that never finished | 104,884,769 and 480 | the same |
| `stage` to one host | 314,617,171 and 1,316 | the same |

Tests hold the sum to `mete vault`'s meter with every seventh request refused. S3 was checked only against a mock. The count is in memory,
so a kill loses it, and a client cannot know what a server sent into a connection that broke.

## `status --wait`

Polling until all are done returns at once after a release, since all are done with the last one. Other ways:

- Take the version as a flag. The publisher does not know mete's name for it.
- Do what `mete sync` does first. That vouches that the upload is over, which a question must not do.
- Have every agent list the vault. That is 800 listings for one question.
- **Chosen:** only the agent whose key is used lists the vault, on the same connection that asks for its status, so there is no race.
  It reports that it is behind until it has looked, waited out `--settle` and switched. The rest must then report its job.

The dataset's name is the last part of its path and not its URL, because the page and the metrics need no login.

## Metrics

promtool made 45 complaints: no help texts, and six gauges named `_total`. [client_golang costs every peer 2.4 MiB](status.md), and the
library in use cannot write help. Ten lines now write the text, and take each type from the name, so no metric had to be renamed.
promtool 2.42 passes both endpoints.

## Settings

Six flag names had two meanings or types in different commands. Renaming them would break scripts, and ignoring a value that does not parse
would hide mistakes and miss `METE_LISTEN`, which parses for both. So the rarer flag of each pair takes only settings that name its command.
A test fails if two flags share a variable but not a type.
