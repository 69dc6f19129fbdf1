# A newcomer's trial of the README and the guide

**Question.** Can someone who knows nothing of mete get to a nightly sync from the manual alone?

**The reader was a model,** not a person. It had seen no code and no notes, only README.md,
docs/guide.md and docs/operations.md at 524b8ec. A model reads in seconds and makes no typing
mistakes, so the times below say nothing about how long a person takes.

**Setup.** The user `nobody`, with empty Go caches. Three network namespaces on a bridge, made by
root, with homes on /dev/shm. One departure from the guide: `tar x -C` stood in for `ssh HOST tar x`.

**Result.** Nothing stopped the reader, and every command worked as printed.

| Step | Outcome |
|---|---|
| `go install` | 36 s on four busy cores |
| The README's copy | `exact`, in under a second |
| The guide's first release, 210 MB | 3 done in 1.6 s; the meter has 20,984 chunks, the plan 20,982 |
| The second release | Switched about 3 s after the seal; 10 chunks |
| `get` on three hosts | Done in 2 s |

**What misled.**

1. Straight after step 5's `mete seal`, `mete status` printed "100%; 3 done" and exited with 0. That
   was the old release. It names neither dataset nor version, and step 5 has no way to check.
2. Step 5 changes the release in place, and does not say what a host that is still syncing gets.
3. `mete seal` ends with "to be found beside the data, a seal must be made with the data's URL",
   which reads as if the guide's own command were wrong.

**What puzzled.**

4. The closing line has `reads`, `read`, `reused`, `recalled`, `moved`, `copied` and `decompressed`.
   In the README's copy, 4.6 MB read and 539 kB moved make a copy of 9.0 MB.
5. The README promises exact copies, and its example logs "damage on the way could go unnoticed".
6. `mete plan` prints 37 lines where the guide wants one number. Its money has no unit, and "night",
   "credit" and "gate" are not explained. It says checksum "needs --faults byzantine", which was set.
7. `status` and the meter count chunks and shares, not GB, and they differ: 20,982 and 20,984.
8. The guide sets `faults = "byzantine"` with a seal, and later says that a seal needs no choice.
   It does not say why `beta` is 0.34 rather than 0.33 or the default.
9. `mete vault` prints `http://[::]:8400/`, which is not the URL that the guide uses.
10. After the second release, genome.bin has mode 444 and notes.txt 644. The guide does not say
    that old versions are kept, or how much disk to allow.
11. Installing needs Go and a checkout. The guide does not say where a user who is not root puts the
    program, and its only way to survive a logout needs root. It never stops the vault.
12. `get --help` has 43 flags in one list, with `--hash-was-wrong` fifth and `--seal` twenty-first.
