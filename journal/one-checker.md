# One checker, whose checks lapse with age

## The problem

The [pass that overlapped the download](overlapping-pass.md) never rested, so that no check could be older than one pass. Where the disk is
the limit, its second readings held up the writes: a first copy of 500 MB read 846 MB back. And a night that changed 1% read the other 99% too.

## Tests that changed

| Old name | Now | Why |
|---|---|---|
| `TestAnOverlappingPassLeavesLittleForTheEnd` | `TestEachByteIsReadOnceWhateverTheLimit`, the two links | It also bounds all that is read |
| `TestAPassThatWouldEndLongBeforeTheDownloadStopsSoon` | The same test's slow link | No pass gives up any more; it begins late |
| `TestRotWhileTheDownloadStallsIsFound` | The same name, on the checker's clock | The short stall is now just over a check's life |
| `TestTheLastPassBeginsBeforeTheDownloadEnds` | The same name | It feeds pieces one by one, as a checker rests while nothing arrives |
| The planted "a pass that gives up keeps its checks" and "a pass rests while the download stalls" | "a check never lapses" and "a check lasts a pass too long" | Their code is gone |
