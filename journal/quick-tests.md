# Tests that are quick, and steady on a busy machine

The suite took over eight minutes on 32 cores, and CI took 23. There were three causes.

| Cause | Change | Afterwards |
|---|---|---|
| 421 of the 499 s of `cmd/mete` went on tests that ran one at a time, and mostly waited | They run in parallel, several to a core | 204 s, on seven cores |
| Large simulated fleets and searches: 1,675 s, summed over tests | Their full sizes need `-tags full` | 178 s |
| The race detector ran over the core and the simulator, whose nights have one goroutine | CI leaves those out of that step | Not timed alone |

A build tag was chosen over a test flag, which every package would have had to declare, and over `-short`, which would have left the plain command slow.

Running in parallel first made things worse under `-race`. Peers lower their priority to 10, so the simulator's tests starved them.
The tests now give peers a niceness of 1. A busy disk does similar harm, since `syncfs` waits for other programs' writes, so CI does not compile the planted bugs beside the tests.

With the new way of [leaving](partners.md), `go test ./...` took 93 s at 622cc95 on a fresh machine with 32 cores, and all the steps of CI took 635 s.

The moves of packages left the fingerprints of simulator seeds 1 to 60 as they were. That of seed 22 changed with b237a04, a fix that makes two state files longer.

## Filling idle cores

At 51a01f6f CI took 770 to 855 s on 32 cores. In the slowest run the full sizes took 308 s, the race detector 255, the fleets in fake time 61,
the planted bugs 182, and the static checks and builds 49, one after another. The figures below are from `go test -json` and `time`, on a busy machine.

| Step | Processor seconds | What it waited for |
|---|--:|---|
| Full sizes, but for `sim` | 1,850 | `cmd/mete` and one search, about 110 s each |
| `sim` | Not measured | 87 s of tests that ran alone, and then 500 nights with seats on one core, a fleet of 1,000 (222 s with its two smaller ones) and an aimed delay (181 s) |
| The race detector, but for `cmd/mete` | 880 | Timers and syncs |
| Planted bugs | 2,350 | The compiler, and a few mutants whose nights never end |

The eleven long tests that ran alone are now parallel, and the sweeps with seats and with followers use all cores.
One night cannot be split, so `sim` still needs three minutes. CI therefore starts it and the search first, under `chrt --idle`, and runs the static checks and the race detector meanwhile.
The fleets in fake time run in the same way beside the planted bugs, and not beside the full sizes, which wait for the disk. No seed, size or limit changed. The changes were not timed one by one.

| Option | Result |
|---|---|
| `go test ./...` takes those two packages' results from the test cache, which CI empties first | Chosen. CI still runs the README's command, so no new package can be left out. If the cache misses, they only run twice |
| Run the full sizes and the race detector at once | Not tried. It doubles the load on tests in real time |
| Make the long nights cheaper | A third of the aimed delay is `View.VoteOf`, whose work the core counts. Not tried, since a change there could alter what the seeds replay |
| `-failfast` for planted bugs | Not tried. The first subtest to fail need not be the one with the expected complaint |

A wrong guess: the simulator was thought to spend much of its time collecting garbage. `GOGC=400` saved 6% of the processor time.

A stand-in for `go` failed each step in turn, in the foreground and in the background. CI failed each time, and a failure in the foreground ended the background's processes.

`TestBlocksInAnyOrderGiveTheFilesHash` went with `digest.File`, which nothing used. `TestPartsJoinToTheFilesBLAKE3HoweverItIsCut` holds the code that replaced it.

After the fixes to dea0d410, CI took about 20 minutes, much of it with most cores idle. One search needs 505 s of one core,
and one fleet 229 s under the detector. All such work now starts first, the planted bugs no longer wait for it, and the search runs at
nearly normal priority. No size changed.

**Idle priority held up the disk.** In one run on a busy machine, two peers that call `syncfs` sat in the kernel for twelve minutes, past a `SIGKILL`.
In two runs `internal/pipeline` took 340 and 407 s, where it needs a few alone. The likely cause is the fleets in fake time, which synced the same disk under `chrt --idle`.
Such a process can be starved while it holds a lock that every `syncfs` needs, and its requests to the disk come last too. No kernel stack was caught.
Under the race detector those fleets now keep their files in memory, and the background runs at a niceness of 19. The last step still runs them on the disk.
In the next run, on as busy a machine, `internal/pipeline` took 12 s.

## Sizes

`cmd/mete` took 430 s on two cores, near the 600 s that `go test` allows. Most of its tests wait; few compute.
`-tags full`, which `.ci/run` gives, still runs all that there was. The race detector gets every night too, but the fewer kills.

| Test | Processor time at full size | Small size |
|---|---|---|
| `TestThreeNights` | 62 s under the crash rule, one of four | the quorum rule alone |
| `TestPlanIsBorneOut` | 55 s, and two nights that wait a minute | the five quiet nights of ten |
| `TestAgentKilledAtRandom` | 11 s, and many syncs | 8 kills of 40 |
| `TestKilledWhileMovingToASeal` | over 5 s, and many syncs | 5 kills of 20 |

Smaller fleets would have kept every case. They were not tried, since the bounds on reads were set for these fleets.

## Tests that failed now and then

| Test | Cause | Mend |
|---|---|---|
| `TestAnOverwriteInACrowdedFolderIsSeenBeforeDone` | Its server truncated the file before it wrote. A request in between got a 412, which rightly ended the run. A pause there made it fail each time. | The file is replaced in one step. |
| `TestAStrangerCostsFewLooks` | A peer that gets nothing begins to wait, and then rightly lists the vault. `--patience 1h` did not put that off. | It moved from `cmd/mete` to `fleettest`, with the same bounds. |
| `TestConformanceOfMirrors` | By reading: its port was only free a moment ago, so another test's server could have it. | `testport.Reserve`, there and wherever a port was drawn and closed. |
| `TestDroppingAHashInMidSyncKeepsWhatWasSaved` | The test's vault got to the stopped run's last requests late, and billed them to the next run. That run had counted just the 1,168 reads that it should. | The vault is drained between the runs. The bound is the same. |
| `TestACopyThatWasAwayIsKnownWhenItComesBack` | By reading: the same, in the rig of one peer. The last run had counted no read. | That rig drains its vault whenever it stops a peer. |
| `TestASealThatComesBetweenTwoRunsCostsNothingSaved` | By reading: it stopped the peer at the first `saved`, while another range of 128 chunks was billed and still on its way. | It waits until all that was served is saved. The bill must still be exactly one copy. |
| `TestAHookThatEditsItsOldVersionLeavesTheNewOneAlone` | By reading: the killed agent's hook made a folder while the test's own was being removed. | A site's folder is removed until it is empty. |
| `TestS3PrefixThatChangesBetweenPages` | By reading: its bucket changed after the first request, so if that was retried, both listings rightly agreed. | The bucket changes when the second page is asked for. |
| `TestASlurmJobEndsWhenATaskIsKilled`, under the race detector at a load of 400 | By reading: `stage` compressed its own program before it noticed that the launcher had ended. That took 17 processor seconds there. | It compresses only once the host has answered. The test is unchanged, and takes 2 processor seconds instead of 20. |
| `TestARosterThatKeepsChangingHoldsUpNoSync` | It rekeyed until the agent logged `syncing`, which follows the job's first syncs. On a slow disk the next roster replaced every job before that, once for 15 minutes. With 60 ms added to each `fsync`, an agent did the same, and finished once the rekeying stopped. | It rekeys until a job's state folder appears, and now has a deadline. It still fails if a new roster restarts `--settle`. |
| `TestScripts/agent`, unless root | `flip` wrote to a read-only file. | It lifts the mode, and puts it back. |
| `TestScripts/get-full-disk`, unless root | `mount -o remount` repeats the old options, with a uid from outside the namespace. | It names the source, so none are repeated. |

At its full size, `TestTwentyThousandFiles` once passed its three minutes while still making progress. It had a part of four cores, and a disk that many other jobs kept busy. It is unchanged.

`TestFleets/liars_and_a_bare_vault`, in `lab`, twice convicted no liar beside the other packages' tests. Its night took 18 and 22 s, where 3 is usual, and all copies were exact.
In 80 runs with busy processors alone it never failed. The first mend ran the three cases that demand a conviction at normal priority, with their disks in memory, which only made them easier.
The likely cause is that a peer reports a conviction once the evidence is synced, and the lab stopped every peer 50 ms after the last `done`. With 12 s added to that write, the case failed in the same way.
The lab now waits for the reports that the scenario demands, up to its deadline, and passes with that delay. The three cases are back on the real disk, at the default priority.

## A stray SIGTERM

One agent of `TestThreeNights` once stopped cleanly in mid-sync, on a machine with 32,768 process ids and a load of 400.
The sender was not found. That agent led no group, so only a signal to one id fits, and the id of any of its threads would do.

- The hook's guard was the only code that sent SIGTERM to a bare id, after a scan of `/proc` that can take seconds.
  It now opens a pidfd, checks the parent again, and signals through the pidfd.
- The stand-ins for Slurm signalled groups whose leaders had been reaped. A process now stays in each group, unless a test kills the group.
- `stage` can signal a launcher's group for a second after reaping it. The id would have to lead another group by then, so that is left.
- `lab` and `audit` signal through `os.Process`, or their own group.

## The longest search

CI had grown to 20 minutes, and waited for 390 s of them on one search: five peers in teams, under the quorum rule. That search took 999 s beside the other tests, and no other took over 76 s.
Its three honest peers are searched apart from each other, so they now run at once. The states that are searched are the same.

| Option | Result |
|---|---|
| Search the peers of a night at once | Chosen. The race detector found nothing shared in two small fleets |
| Compute a state's key from a table of offsets, without asking `reflect` about each field | Keys were 56% of the time. The search became 1.3 to 1.4 times as fast, with the same counts of states. That did not justify 200 lines of `unsafe` |
| Search breadth first on many cores | Not tried. A counter that grows for ever would be found only after all shallower states |

## Planted bugs in one build

CI once refused a sound change because a fleet test missed a planted bug. Twenty-one bugs rested on fleet tests, whose course depends on scheduling.
Nineteen now rest on unit tests, and one was the same edit as a bug that a unit test catches, so it is listed once. The fleet tests still run, but nothing shows any more that they notice those bugs.
"A viewer is served" still rests on a fleet test, and "forgeries passed on by real processes" on the lab, which is its purpose.

A mutant of the core cost 24 processor seconds to compile, since all that imports it is compiled again, and most tests take under a second.

| Option | Result |
|---|---|
| `GOGC=400` for the compiler | 20 processor seconds for 24 |
| The same, with no debugging information | 18 |
| One build, in which each function with a planted bug calls a copy that has the bug if a variable names it | Chosen. All the bugs took 985 processor seconds, and 396 s on three cores. One changes a constant, and so has a build of its own |
| A unit test for "a pack judged by its first file alone" | Done afterwards. Its 2,000 nights had taken 173 s of that run |

As a control, 159 of the catching tests were run in the shared build with every bug off, and passed. Those of the search, the lab and all but one of the simulator were left out.
The step now waits longest for the lab's mutant, whose fleet runs until its deadline of 90 s.

Since that step is shorter, CI starts `status` and `publish` first under the race detector, and runs three packages in fake time at once instead of two. That change was not timed by itself.

## A plain `go test` on three cores

At acaadc7e the README's command failed on three cores of a busy machine: `fleettest/nightly` passed its 600 s. `fleettest` took 472 s, `cmd/mete` 346 and `sim` 344.

The profiles of the fleets are flat, but for the disk. Tests that took 50 s in that run needed one or two processor seconds alone.
A sample of the nightly tests took 228 s on the disk and 60 s in memory, and 102 and 59 processor seconds.

| Option | Result |
|---|---|
| A plain run of a whole package keeps the fleets' files in `/dev/shm`, if that has 2 GiB free and `TMPDIR` is not set | Chosen. By itself it gave 220 s for `fleettest` and 240 s for `nightly`, and no more tests skip. mete trusts no file's times on tmpfs, so only `-tags full` and `-run` take those paths |
| Leave seven costly tests, and some rows of ten more tables, to CI | Chosen. With the fleets in memory and the disk saturated by other work, `cmd/mete` had passed its 600 s. Its agents poll, so a slow run also costs more processor time |
| A switch in package `disk` that skips syncs | Not tried. The shipped code should have no such switch |
| Split the packages | Not tried. `cmd/mete` cannot be split, since its test binary acts as mete |

With both changes, and started together on three cores, `cmd/mete` took 254 s, `fleettest` 294 and `nightly` 306. In an earlier run of all packages `sim` took 218 s, and no other package over 201.
Each figure is from one run. `cmd/mete` syncs a real disk, so other work that saturates the disk can still slow it greatly.

`TestPlanIsBorneOut` started all its nights at once, so that on few cores each deadline measured the other nights. It now runs one for every two cores, and at least two.
