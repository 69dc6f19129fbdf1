# Six jobs, done from the manual alone

## The question

The manual had grown with each feature, to 11,600 words in seven pages. Could a sysadmin who had read
nothing else do ordinary jobs with it? A model that had seen no code, journal or design page tried
the guide's own example and six more jobs, at afcfab41, from the README, those pages and `--help`.

The hosts were six network namespaces on one busy machine, each with its own disk, sshd and slurmd,
and an unprivileged user. The vaults were nginx, Apache, versitygw, a shared folder and `mete vault`,
with 10 to 180 MB, over plain HTTP. Copies were compared with the source by `diff -r`, and all were
exact, apart from the `.pyc` files that Python wrote. The misbuilt environment of job 4 was only run. HTTPS,
the Hub, cron itself and peers that really lie were not tried.

## The jobs

Commands are those that the finished recipe needs, without making the data or checking the copies.

| Job | Commands | Failed tries | What stopped or misled |
|---|--:|--:|---|
| 0. Nightly sync on three hosts, as in the guide | 5, and 3 on each host; 1 each night | 0 | Nothing. |
| 1. A copy to five hosts by ssh | 1; 2 for a folder that only the caller has | 4 | The first example in stage.md fails against nginx, which needs `--trust-mtime`. Its `/data` is not writable. A folder needs its final `/`. The messages named those remedies, but nothing said how to send a local folder. |
| 2. Part of a mirror with an HTML index, nightly | 1 with `stage`; 3, and 1 on each host, with agents | 3 | `--include '*.gz'`, like the manual's example, lists every folder, and one with an `index.html` stopped the sync. `hours` was explained only under "Several datasets", and also holds back the first sync. Faults A and E. |
| 3. Weights from S3, while one node is killed, one stopped and two join | 2, and 1 on each node | 0 | Fault E looked like a firewall. The page did not say that `mete.internal` is a name that you must provide. |
| 4. A conda environment under Slurm | 2 | 2 | An environment built for another path is copied exactly, but its `pip` runs the Python at the old path. After `python -O` had written `.pyc` files into the copy, the next version was refused. `--relocate-prefix` and `--delete-foreign` mend these. |
| 5. A read-only source, with `--faults byzantine` | 2 | 0 | Nothing, but the recipe was spread over three pages. Without a seal six hosts read 152 MB for 25 MB of data. The seal cost 50 MB, being read twice, and the hosts then read 25 MB. An edited file was found and replaced. |
| 6. The slow node and the night's cost | 1 | 0 | `mete status` named the host with a 16 Mbit/s link, but only while it lagged. Its bill of 4,730 chunks equalled the vault's meter. The section on cost did not mention `mete status`. |

One wrong guess: the `.pyc` trap did not show at first, because the machine had
`PYTHONDONTWRITEBYTECODE` set.

## Faults in the program, as found

- **A.** With no roster, `mete sync` outside `--hours` woke one agent of three, which then waited for
  the others.
- **B.** In one of three runs of job 0, healthy hosts that started within about a second read 5,278
  chunks. The other two runs read the plan's 4,203. The cause was not sought. The guide's claim that
  others take over only after eight seconds was removed.
- **C.** `stage` printed each warning once for each host: 15 long lines for a good copy from nginx.
- **D.** `mete status` gave 13 s left "for the median peer" when two of three were done.
- **E.** With no roster, `mete status` said that no peer answered during the first `--settle`.
- **F.** With no roster, the bill left out nodes that had gone, with no note. It fell from 5,564
  chunks to 3,466, for data of 6,294.

## What changed in the manual

| Words, by `wc -w` | Before | After |
|---|--:|--:|
| guide.md | 1,814 | 1,636 |
| fleets.md | 598 | 615 |
| stage.md | 850 | 988 |
| sources.md | 2,983 | 1,843 |
| output.md | 1,139 | 1,005 |
| operations.md | 2,178 | 1,204 |
| errors.md | 2,984 | 3,020 |

Without the bars of tables, that is 11,600 words before and 9,600 after. The guide now opens with which
command suits which job, and stage.md has recipes for jobs 1, 2, 4 and 5. What no job needed moved
to the design pages, most of it to three new ones: source-details.md, monitoring.md and deployment.md.
So the documents as a whole are no shorter.

errors.md stayed whole, although it is the longest page. It is searched and not read, and splitting
it would make two places to search.
