# Settings and lists that were misread

A model tester typed sizes, globs, host files and lists of checksums as people do, and scraped the metrics. Each case below
was wrong in silence, or refused for no good reason. The rule for all of them is that mete reads a form if it has one likely meaning, and
otherwise refuses it and names the cause.

| Bug | Mend | What was rejected |
|---|---|---|
| decimal-comma-multiplies-size: `1,5kB` was 15 kB, and `100Mb` was 100 MB | One parser for every size. A comma must group thousands, and a unit of bits is refused | Reading the comma as a point, since `1,500` has two meanings. Refusing `50mb`, which nobody means as millibits |
| bare-folder-exclude-does-nothing: `--exclude raw` left nothing out | An exclude that matches a folder leaves it out, as in rsync, tar and Git. A bare `*` at the end keeps rclone's meaning | Refusing such a glob. A folder named `x.tmp` in one release would then stop every agent that excludes `*.tmp` |
| `--exclude '*.txt,*.fa'` matched nothing | A comma outside braces is refused | Splitting at commas, which would misread a name that has one |
| signed-checksum-list-is-refused | The wrapping is taken off. A line outside the signature, or a list with no end, is refused | A PGP library, since no signature is checked |
| commented-hosts-file-is-refused | Comments, `slots=N` and exact repeats are ignored | |
| bill-counter-restarts-each-release | The counter is the process's, and `mete_job_read_chunks` is the job's | |
| alerts-miss-stale-node | One alert covers every state but `done` and `left`, summed over states so that a change of state does not restart its clock | Listing the bad states, which is how `astray` was missed |

## Readiness

The agent sends `READY=1` to systemd at its first verified copy. The shipped unit stays `Type=exec`, and `Type=notify` is a drop-in.
With it, `systemctl enable --now` waits for the sync, and a loop over hosts would hang on the first one, which waits for its fleet.

No alert shows yet that a publisher has stopped, since a listing has no time of release.
