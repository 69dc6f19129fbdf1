# Selections, `status --wait` and cloud sources, tested from outside

**Problem.** These features, and several late mends, had only their authors' tests. They were tried with the real program, on one machine. No copy had a wrong byte.

## What broke

| Case | Seen | Test, which failed first |
|---|---|---|
| A read fails while `status --web` runs | The page, which needs no login, quoted the vault's URL. It had no password or query, but a sharing link's path is a secret too | `TestThePageShowsNoURL` |
| A file has mode 0600, a new seal changes nothing selected, and then the file gets 0644 | It stayed 0400. The standby had made it read-only, which passed for the operator's `chmod` | `TestAModeWidensAfterAStandby` |
| One night's hook leaves a server running, and a later hook's guard is killed | The server was ended too, as it still had the lock's file open | `TestAServerThatAnEarlierHookLeftOutlivesAKilledGuard` |

**Modes.** To ignore write bits in the comparison would have undone an operator's `chmod 400`. So the receipt of the version in use records mete's own change.

**Hooks.** `/proc/PID/fdinfo` could tell who has the lock, where a kernel shows that. A new file for each run needs nothing of the kernel.

## What held

| Subject | Trials |
|---|---|
| Selections | 56 random runs of seven steps on three peers, 24 with `get` and 32 with agents. They mixed seven selections, swaps of equal size, kills, markers, links and modes, under a given seal, a found seal, the direct rule, checksums and no manifest. One run found the fault in modes |
| Liars | Eight attacks by three peers of seven, under a seal, each with two selections in turn. In one run of 16, a peer exited with 1 and no line of cost, and the rest timed out, as more were faulty than declared. Its log was overwritten. The trial's ports were ephemeral, which is the likely cause; with others that attack passed |
| S3 | Three agents with a selection and a marker on MinIO, over seven releases, of which three were sealed. Widening read only the new file |
| `--wait` | It did not pass early with a paused agent, a dead vault, restarted agents, a missing marker, a return to earlier data, a change of mode alone, or a new seal under its old ETag |
| Secrets | A user, a password and two query values reached no log, metric, page or state folder |
| `gs://`, `az://`, `hf://` | 17 cases each against a new mock: odd names, a change in mid-listing or mid-read, broken second pages, ignored ranges, `..`, and errors that echo the request. Each gave the new copy or kept the old. No Hub token or Azure signature was logged or followed a redirect, and a web vault's password did not go to a manifest's store |
| Other mends | Top folders under a selection; cut lists on nginx, `mete vault` and a path; outward links; one-part uploads on MinIO; a hook whose agent, guard or both are killed |

## Changed tests

- **The ceiling of 6** in `TestAGetThatCannotPayForASealWaits` is its setup, and no limit that it checks. The test needs the ceiling used up. Now that the table comes first, a peer stops at 4 of 5, and 6 of 6.
  The whole job takes 22 reads, for which `plan` forecasts 23. A stale file of 100 MB was found out within 26 chunks.
- **The simulator's halted peer** excuses a wait only if it is also a liar, capped or late, as any unfinished peer had to be. Only the first of those is needed for a convict.
- **The stranger's looks, the crowded folder and two scripts** keep their bounds and assertions.
- **[The small sizes](quick-tests.md)** lose nothing under `-tags full`. But the race detector never takes the full size, so it no longer sees three of the four rules in `TestThreeNights`.

## Left

The manual now states the first three.

- With the key of a lingering `get`, `--wait` exits with 0 though the vault has a newer release.
- It also does so for up to ten seconds after someone removes an agent's `current` or version. To look at the disk for each question would let a hung mount silence the status.
- A checksum that names a selected file only by a link in a folder that is not listed is ignored, so that file counts as having no hash.
- If `--seal` names the marker and the selection leaves it out, `get` does not see that the vault lacks it. Every byte is still checked against the seal.
- A note on the status page can still give the vault's host, as in `dial tcp HOST:443`.
