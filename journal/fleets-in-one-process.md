# Fleet tests in one process

## The problem

The tests of `cmd/mete` start real processes, and then mostly wait for timers: patience, retries and termination
detection. Their limits are in real time, so a busy machine both slows them and changes what they test.

## Options

| Option | Verdict |
|---|---|
| Shorter timers in tests | They would test constants that nobody runs, and fail sooner under load |
| A clock passed to every package | It touches everything, and misses the timers in `net/http` and `context` |
| `testing/synctest` around `fetch` and `agent` | The rig would repeat what `cli` does to build their configuration, and drift from it |
| `testing/synctest` around the command line | Chosen. `cli.System` gives a command its streams, signals and network. A test gives flags and reads events, as a user does |

Only the last was built. `net.Pipe` has no buffer, no listener and no faults, so `mesh/memnet` is a small TCP in memory.
It passes `nettest.TestConn`.

## What it gave

The 21 tests below have 52 cases. As processes their times added up to 473 s. Now they add up to 83 s when run twelve at
once on three shared cores. The whole package takes 8 s of wall time and 19 s of processor time, and 34 s under `-race`.
`TestANewSeedAloneLeavesACopyWhereItIs` went from 42 s to 0.8. Virtual time is not quite free, since each node ticks ten
times a second.

## Traps

- A bubble's clock starts in 2000, and the disk stamps files with the real time. The rig first sleeps until the present.
- The clock stops when the test returns. The first run panicked, because idle HTTP connections were still waiting for
  the end of their streams to arrive. The vault's cleanup now lets a minute pass.
- A goroutine that waits for a mutex stops the clock. So no mutex that others want may be held across a sleep or a request.
- A goroutine cannot be killed or frozen. `Pause` holds up a machine's traffic only, and `Stop` is SIGTERM. Tests that
  kill or freeze a peer, open a metrics port or need the lab's shaped links stay in `cmd/mete`.

## Tests that moved

They went from `cmd/mete` to `internal/fleettest` under the same names, with the same flags, sizes and checks. A wait
still fails after three minutes, which are now virtual.

- `TestABitAlwaysFlipsUntilTheVaultIsMended`
- `TestABitFlipsOnce`
- `TestACloneStrandsAnOriginalThatHasYetToStart`
- `TestAFastClockHoldsUpNoNightWithANewSeed`
- `TestAFleetThatStartsLateFinishes`
- `TestAGetThatHasStoppedWaitingKeepsItsOutput`
- `TestAGetThatWaitsForAReplacedVersionStops`
- `TestAGetThatWaitsForTheVaultGivesWay`
- `TestALongUploadIsListedLessAndLess`
- `TestAMendedVaultServesAPeerThatIsLate`
- `TestANewSeedAloneLeavesACopyWhereItIs`
- `TestAPeerThatLostAFileIsServedInFullOnAQuietNight`
- `TestARunWithNoJobTakesNothingOver`
- `TestAStrayWriteToTheUnfinishedCopyIsRepairedFromPeers`
- `TestASumThatIsSimplyWrong`
- `TestAgentsTryAgainThoughAPeerIsDown`
- `TestAnOutageBeforeTheFirstListingDoesNotAgeTheSeed`
- `TestStatusShowsAnAgentBetweenItsTries`
- `TestStatusShowsAnAgentThatTheVaultHasShutOut`
- `TestStatusShowsAnAgentWhoseSyncCannotBegin`
- `TestStatusShowsPeersThatHaveFailed`
