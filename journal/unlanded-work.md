# The faults recorded by work that did not land

2027-01-06. Commit 2f3d8c8 followed 0790001, and was turned away because `TestPlanIsBorneOut` failed [now and then](bugs/plan-test-fails-busy.md).
Its tree is in the history as b54cbc4, but its single commits are lost. Read its journal with `git show b54cbc4:journal/README.md`.

**Decision:** its bug fixes are brought over, with their tests. Its features are not: teams and lanes, passes, hashed parts, zones, parallel links, restarts that offer before
they hash, and its work on speed. Nobody had tested those from outside. This stands. Below is every fault that its journal records, and what became of it.

## Mended

| Fault | Entry |
|---|---|
| A checksum's match made the recorded roots sure, whatever lay on the disk. Wrong bytes | [checksum-vouches-for-forgery](bugs/checksum-vouches-for-forgery.md) |
| Bytes with no record were loaded, and the peer stood at 100% for ever | By the mend of [zeros-stall-repair](bugs/zeros-stall-repair.md). `TestBytesWithNoRecordDoNotLoad` fails at 0790001 |
| A peer that had lost a file got one piece a second on a quiet night | A finished peer that was fed little has no ration. `TestAPeerThatLostAFileIsServedInFullOnAQuietNight` had not ended after 80 s at 0790001, and took 10 here |
| Callers used up a starved processor | [callers-use-up-processor](bugs/callers-use-up-processor.md) |
| A wrong checksum was slow to be blamed over long links: seed 128180 | [long-links-delay-blame](bugs/long-links-delay-blame.md) |
| Replayed farewells | [replayed-farewells-strand-peer](bugs/replayed-farewells-strand-peer.md), in another way |
| A visitor could keep the queue of read-backs long | [visitor-thrashes-disk](bugs/visitor-thrashes-disk.md) |
| Two nights of 800 with liars did not end, and steps were long | See [junk-claims-freeze-peer](bugs/junk-claims-freeze-peer.md). Their logs were not kept, so that it was their cause is not shown |
| A patient fleet read the seal many times | [patient-fleet-rereads-seal](bugs/patient-fleet-rereads-seal.md) |
| A fleet that is busy, or slow to start, read more | [late-fleet-reads-more](bugs/late-fleet-reads-more.md) |
| The peak rate outlived the recipes | [recipes-pace-outlives-them](bugs/recipes-pace-outlives-them.md) |
| The ceiling could be passed on a second night under a seal | [seal-pages-pass-ceiling](bugs/seal-pages-pass-ceiling.md) |
| A peer read on while its syncs stood still, and paid twice | [slow-sync-pays-twice](bugs/slow-sync-pays-twice.md) |
| A disk that damages everything ran up a bill without end | [failing-disk-endless-bill](bugs/failing-disk-endless-bill.md) |
| An idle agent asked for the sizes of parts at every check | [idle-agent-asks-for-parts](bugs/idle-agent-asks-for-parts.md) |
| Reads, their parts and read-backs were bounded by count, and not in bytes | [large-pieces-pass-memory](bugs/large-pieces-pass-memory.md), [slow-disk-fills-memory](bugs/slow-disk-fills-memory.md) |
| The first night of a 40 GB tree took 347 MiB | Probably the same. Run to its end, it [now takes 201](performance-history.md#a-tree-of-40-gb) |
| A goroutine waited for each file's checksum | [waiting-checksums-fill-memory](bugs/waiting-checksums-fill-memory.md) |
| On XFS a single file shared nothing with its last version | Gone since the handover was rewritten. With 2 MB of 200 changed, `get` took 3 MB more of the disk, where 0790001 took 191. Run by hand; no test has clones |
| The simulator's checker worked out the credit for other pieces than the core | [sweep-reports-false-overspend](bugs/sweep-reports-false-overspend.md) |

## Never in 0790001

These came with its features. Their tests are brought over where they fit, and passed with no change to the code.

| Fault | Came with | Test |
|---|---|---|
| `Complete` did not wait for all of a page's roots | Short steps | `TestACopyIsNotCompleteUntilAllOfTheSealIsHeldAgainstIt` |
| Complaints kept a restarted peer from hashing what it had recovered | Its restarts | `TestComplaintsDoNotKeepARestartedPeerFromFinishing` |
| Requests for a rotten piece kept it from being dropped | Its restarts | `TestARottenPieceIsDroppedHoweverOftenItIsAskedFor` |
| Bytes that were written between two runs could be passed on; guarded against, never seen | Its restarts | `TestWritesBetweenTwoRunsReachNoCopy` |
| Files that failed one by one each opened the gate | Passes | `TestFilesThatFailOneByOneOpenNoGate` |
| A loss after a match made two gates wait for each other | Passes | `TestALossAfterAMatchHoldsUpNoOtherFile` |
| Two orders for one piece deadlocked; passes overran their bound, and were slow against a crude forger | Passes, lanes | |
| An idle peer among busy ones spent all its credit | Teams, it seems | Its test passed here with no mend, at 1.07 times a quiet night's reads where 2.2 is allowed. Not kept |
| Those in no team were suspected; the ceiling rose; masking; 221 MB with thousands silent | Teams | |
| Agents never used the hashes of parts; a file of exactly 8 MiB; a wrong part's hash left peers waiting | Hashed parts | |
| Asking for huge pages took 598 MiB; parallel links drew queues and liars | Its work on speed | |
| `TestTheLiarsTakePart` failed, as the forger lost its links before it was convicted | Not known | It passed 15 times of 15 here |

## Left out, as they cost only time or traffic

- Sick disks slow the sound peers, and a restart offers nothing until it is hashed.
- Liars' claims, visits, wasted bytes and short roots that begin alike slow a bad night. So do claims that only some believe, and a root that counts against its first signer's quota.
- Liars that give themselves up one by one take the running hash back each time. The level waits for one hash at most.
- Gossip takes every note on a six-second link for late. A far link's queue is taken for a thin uplink. A late importer can lose an export.
- Recipes: a cold index, the beat, and a peer that finished before anyone asked.
- On links that carry two pieces a second, some peers starve and spend their credit. That work did not mend it either.

## Others

- A member can learn what last night's copy held. That is how recipes work, and [security.md](../docs/design/security.md#assumptions-that-matter) now says so.
- The digest's values take 256 bytes for each piece, which matters only far beyond 40 GB.
- The wiretap left out the pages of a seal, and a test once saw no forgery for that reason. It came again, and [is mended](bugs/wiretap-test-sees-no-forgery.md).

## Tests that were owed

[The review of the rebuild](review-of-the-rebuild.md) left three gaps.

- Two of the three parts of one mend had no test. They are `TestTheLevelWaitsForOneHashAndNoMore` and `TestADoubtedFileIsReadBackThoughItsHashHasBegunAgain`, and three planted bugs show that they bite.
- `TestSilentStrangersDoNotCrowdOutTheRoster` holds the shipped number again, beside its own.
- Eleven nights that were named by their seeds are written out in `internal/sim/pinned_test.go`, as they were drawn when they failed. Seven had come to draw other attacks.
  They meet another core than the one that failed, so they were not seen to fail again. `TestSeedsThatOnceFailed` still plays what the seeds draw now.

We later took out what each of those ten tests was written for, and **all ten still passed.** With 130 to 1,400 other seeds each (two for the thin downlinks), only the two about rot failed.
The nights stay, but these are what holds each mend. Each was seen to fail without it.

| The mend | Held by |
|---|---|
| Rot is excused until its repair is synced (two nights) | The same nights, on four more seeds. A change to the core may spoil those too |
| A stalled or finished peer keeps its link to a suspect (two) | `TestOnlyAPeerThatIsGettingOnDropsASuspectImporter` |
| A slow call lasts longer | `TestACallThatWasSlowToConnectIsKeptLonger` |
| Openings that queue are asked for less often | `TestAnOpeningThatQueuedHoldsBackTheNextQuestion` |
| A peer that finds the seal wrong stays | `TestAPeerThatFindsTheSealWrongStays` |
| A read that is called off keeps what arrived | `TestWhatArrivedOfAnAbandonedReadSurvives` |
| A peer at its ceiling says so | `TestANewSealsTrailerIsHeldToMaxReads`, which waits in vain without the message. None does so for a doubted seal |
| A conviction is passed on | That mechanism is gone, as each link is offered all evidence. `TestAFalseWitnessConvictsOnlyItself` fails if none is taken |
