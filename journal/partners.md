# Leaving by partners

**The problem.** [The roll call](roll-call.md) made one call for each pair of peers, after two fixed waits of 3 s. Three peers took 6.2 s to exit after a sync of 0.3 s, and 1,000 made half a million calls.
One dead member kept the whole fleet, and nothing said why. Its state was 15 booleans for each member, and seven known issues were open in it.
[docs/design/leaving.md](../docs/design/protocol.md#leaving) has the rules that replace it.

| From the last `done` to the last exit | 991d55c | Now |
|---|--:|--:|
| 3 real peers, 3 MB, loopback, five shared cores (medians) | 6.25 s | 0.010 s |
| 12 | 6.39 s | 0.034 s |
| 30 | 6.36 s | 0.075 s |
| 120 | 8.35 s | 0.24 s |
| 1,000 simulated, 80 ms between regions | 18 s, 518 calls each | 0.09 s, 32 calls each |

On 32 cores, in one run, 1,000 real peers were all gone 0.37 s after the last `done`.

**The cost.** Each peer ends 64 handshakes, and now does so before `done`. Where all share five cores that shows: the last of 30 was done after 0.9 s for 0.63, and of 120 after 3.7 s for 2.3. That is about 50 ms of processor for each peer.
Peers with `--linger` and agents call only 5 s after `done`, once for each pair, so that they take nothing from the stragglers.

## Choices

- **Both partners dial, and only the answer counts.** One call for each pair would halve the handshakes, but a host cannot tell where a caller is: source addresses mean nothing behind NAT or on one machine. So the roll call needed a protocol to probe for twins, and still
  lost to a clone whose original had yet to start. The price is that a member which can only dial out now keeps its partners, as it looks just like that clone. The manual always asked for open ports, and both sides name the cause.
- **Calls stay open, and are made ahead.** Dialling at completion took 3.5 round trips when all finish together. Dialling at three quarters takes under 2. Dialling at the start was not built: it would hold 64 sockets all night.
- **`Release`.** Without it a peer could go before its partner's call had come, and that partner would wait for ever. It also replaces the 3 s that let done messages reach the disk: `step.Flush` asks for a sync, and `Release` follows `step.Flushed`.
- **A poll takes a word back only on a new connection.** At first any poll did. In 2 of 1,000 nights a poll arrived after the `Done` that was sent later, which could have cost ten minutes.
- **Witnesses stay,** though the design had none. Without them liars who replay an old done message send the fleet away from a member that is ten minutes late, which `TestAFleetThatHadWorkWaitsWhateverLiarsReplay` forbids. Two partners share only 15 to 30 others,
  so in a large fleet a majority of those stands in for ℓ+1. That is weaker than before: liars that hold such a majority can send that one partner away after ten minutes.
- **"Most are gone" counts common partners.** Counted over all of a peer's partners, the outermost of those that wait for a reinstalled member see half of theirs leave, and follow, and so on inwards.
- **A finished partner that vanishes is given ten minutes, or 30 s if it may have left by the rule.** The roll call waited ten minutes, or for ever. The price: if it comes back later than that, when peers that it never saw finish have left, it has its copy but waits, and says for whom.
  Letting such a rerun leave after ten minutes was rejected: peers with nothing to fetch would then leave a fleet that is merely late, and a clock would bear on finishing.
- **Done messages are no longer flooded to all.** A peer fetches its partners', and where claims are signed, others until it holds ℓ+1. They now endorse the list of roots under the checksum rule too.
- **A stop still waits up to 3 s** (`PartingLimit`), since a peer with `--linger 0s` must be called back. It ends as soon as that has happened.
- **A failed write no longer closes a call before it is read.** A peer with `--linger 0s` says that it has finished, and goes. If its partner wrote at that moment, the error threw the unread message away.
  Under load `TestAPeerThatStopsAtDoneSaysThatItHasFinished` failed 320 of 1,500 runs, and then none of 600.
- **The job's name keeps `mete/7`,** though the protocol is `mete/8`. Pieces, claims and records mean what they did, so stored state opens as the same job.

## A reboot while the fleet waits

At first every finished partner whose port refused got 30 s. An independent check played the same 68 simulated nights of eight peers on that and on 991d55c, and 24 ended worse, under all four rules.
A peer was done, and went down for one to five minutes while all waited for a straggler. On its return it never exited, or with an empty disk it never got a copy. Four real processes showed both.
The sweeps had not, since their checker restated the 30 s, and excuses a peer that finds its disk empty after the first exit.

Such a peer cannot have left by the rule, as it never heard the straggler finish. So the straggler now stays ten minutes for it, and the checker demands that of a straggler that had its word.
The price is one idle process for those minutes if it never returns. In a fleet of four, the refilled peer also idles that long, since too few have refused throughout for "most are gone". A peer that loses power just before the last `done`, and whose port refuses before any call has gone unanswered, still gets 30 s.

## The overdraft

Only so many of 100 simulated peers run, with `--overdraft all` and a quick vault. Copies read between them, and the time to the last `done`:

| Running | Shipped | Backstop alone |
|--:|--:|--:|
| 1 | 1.00; 19 s | 1.00; 31 s |
| 4 | 1.07; 10 s | 1.62; 72 s |
| 24 | 1.12; 12 s | 1.76; 57 s |

The fast path's doubling by rank was there already, and does nearly all the work. The backstop used to read all that it lacked in a random order, and now doubles too. Its last rounds overlap, so it misses the 1.09 of the model; my first limit of 1.5 for its test was a wrong guess.
Polling again just before each round gave 1.67 and 1.64, and was dropped.

## The known issues

| Issue | Now |
|---|---|
| silent-convict-left-behind | Mended. A convict is a partner like any other |
| clone-strands-original | Mended while the clone runs. If it has `--linger` and goes, the original has ten minutes, as after a lost disk |
| stopped-peer-holds-fleet | Mended. Partners hear within a round trip of `done` |
| lost-answer-delays-exit | Mended. It costs 30 s, not ten minutes |
| old-farewells-strand-peer, rollback-leaver-holds-fleet, full-disk-loses-farewells | Not mended: each looks just like a night on which the opposite is right. They keep their tests. The peer now names the way on |

## The simulator

6,000 newly drawn nights kept every promise, as did 3,000 with faults aimed at the end, and 300 of 36 to 80 peers with one that comes when only its partners are left. Nights with no fast path, or a hostile one, must now end in an exit too.

With faults aimed at the last `done`, 1,000 nights ended with a peer that still waits, for these reasons:

| It waits for | Roll call | Partners |
|---|--:|--:|
| A silent member | 53 | 57 |
| An unfinished member | 30 | 22 |
| A lost done message | 48 | 15 |
| A member that too few saw finish | 6 | 13 |
| Data that it lost after the first exit | 10 | 38 |

The last row is the price of leaving at once: a disk that is wiped in the six seconds after the last `done` used to find the fleet still there.

Five planted bugs were not caught at first. Two showed that the replay nights had lost their teeth, as they collected old done messages only from gossip. The other three got harder tests.

## Tests that were replaced

| Gone | What holds it now |
|---|---|
| `TestAWordIsGivenLastAndTakenBack` | `TestAPeerLeavesOnceItsPartnersHaveFinished`, `TestANewRequestTakesAWordBack`, `TestAPeerStaysWhileOthersFetchFromIt` |
| `TestAConvictIsServedUntilItHasFinished`, `TestAConvictThatIsCutOffOrRestartingIsWaitedFor`, `TestAConvictThatIsCutOffForAnHourIsWaitedFor` | `TestAConvictIsWaitedForLikeAnyPartner` |
| `TestAPeerThatLeavesEarlyGivesNotice`, `TestAPeerThatWasRefilledGivesNotice`, `TestANoticeThatMayHaveBeenLostIsGivenAgain`, `TestADialThatWasGivenUpDoesNotEndTheNextNotice`, `TestAPeerThatStaysGivesNoticeIfTheNightGoesOn` | `TestAPeerThatStaysTellsEachPartnerOnce`, `TestAPeerThatIsStoppedWaitsToBeCalledBack`, `TestAPeerThatStopsAtDoneSaysThatItHasFinished` |
| `TestARollNamesMembersThatHaveGivenTheirWord` | `TestAPeerIsAWitnessOnlyOfWhatItHasHeardItself` |
| `TestMembersThatLeaveAfterTheirWordCountAsGone`, `TestALostAnswerToTheRollCostsLittle` | `TestAPeerThatIsRestartedWhileTheOthersLeaveFollowsSoon`, `TestAFinishedPartnerHoldsAPeerOnlyForAWhile` |
| `TestASlowAnswerToTheRollIsNotLost` | `TestASlowAnswerIsNotLost` |
| `TestTheLastServerStaysForAMemberThatIsSilentOrRestarting`, `TestTheLastServerStaysThoughItHasRepairedItsCopy`, `TestAnOnlyServerStaysForAMemberThatIsRestarting`, `TestOnlyANeedThatStandsHoldsTheServer` | `TestTheLastServerStaysForAMemberThatIsSilent`, `TestAPeerStaysForAMemberInNeedThoughMostAreGone`. **Less than before:** when most are gone, a member that has shown no need gets 30 s |
| `TestARestartedLastServerStaysForAMemberThatIsRestarting`, `TestANeedThatHasBeenMetHoldsNoLaterRun`, `TestANeedThatHasBeenMetTwiceHoldsNoLaterRun` | **Nothing:** needs are no longer recorded, so a restarted server forgets them |
| `TestWitnessesOutweighOnlyAPollThatCameBeforeTheFarewell`, `TestARefusedNoticeStartsNoClock` | **Nothing:** a partner that finished once gets ten minutes of refusals, whatever it last said and whenever they began |
| `TestAMemberCannotFillTheJournalByChangingItsMind`, `TestAMemberThatKeepsChangingItsMindCausesEverFewerRecords` | `TestAPartnerThatKeepsChangingItsMindCostsOneRecordAndOneSync` |
| `TestAMemberKilledJustAfterDoneHoldsALargeFleetWithLiars` | A case of `TestAMemberStoppedAfterDoneHoldsNobodyForGood` |
| `TestTheRollTakesAboutOneCallForEachPair` | `TestALargeFleetIsGoneAtOnceAfterOneCallToEachPartner` |
| `TestACloneStrandsAnOriginalThatHasYetToStart`, `TestAPeerThatIsAloneAtItsAddressCallsTheRoll`, `TestAPeerWithATwinCallsTheRollOnceThatHasGoneOrAMemberHasCalled`, `TestACloneWhoseNameResolvesToItselfDoesNotCallTheRoll`, `TestAPeerThatNobodyHasCalledHearsOfRefusals`, `TestOneMemberThatCannotReachTheOriginalDoesNotSpeakForAll` | `TestOnlyAnAnswerFromTheRosterAddressCounts`, `TestTheFleetWaitsForAnOriginalThatStartsAfterItsClone` |
| `TestAMemberThatHangsUpOnAFarewellIsCalledAgainWithout`, `TestARollNamesNoMoreThanItsHearerTakes` | Nothing: they served builds that were never released |

`TestAPeerThatCanOnlyDialOutFinishes` wanted the fleet to exit too. It now wants all to name the closed port, and to exit once it opens.

## A second reading

A reader who wrote none of this found that test as strict on finishing as before. The exit that it gave up is no part of the four promises. The tests that nothing replaces bear on no copy, bill or saved chunk.
They do narrow the third promise in practice: peers leave sooner, so one that loses its copy after `done` more often finds too few alive. The [upgrade page](../CHANGELOG.md#dea0d410) did not say so, and now lists the differences.

The reader also played 96 simulated nights of the reboot above: 8 or 40 peers, the checksum or quorum rule, and five minutes down. The straggler or the rebooted peer had an old seed, or a stale cache that can get it convicted. The simulator's own checks all held, and an old seed changed nothing.
In seven nights, all of 40 peers, an honest peer that came back with an empty disk got no copy:

- In six it had already left by the rule, and so had its partners. 991d55c refilled it in the two of these that were played there, since its whole fleet waited for the straggler.
- In one the straggler, which alone had stayed, was convicted. The peer named an `--overdraft`. 991d55c refilled it, though its fleet then did not exit. **Not mended.**

Under the quorum rule, a peer whose cache was stale for the first 10 s stopped before `done` in 9 nights of 10, against 2 on 991d55c. In those that were read, it said that a quorum had vouched for wrong bytes. The simulator found no wrong copy, but it does not check that peer's.

### Why the stale peer stops more often

It is not chance, and it has nothing to do with leaving. We played seeds 1 to 200 with 8 peers under the quorum rule, one of them 100 s late, and compared the stale peer's output with the vault:

| The stale peer | 991d55c | Before e26cef7 | From e26cef7 on |
|---|--:|--:|--:|
| says that a quorum vouched for wrong bytes | 33 | 33 | 98 |
| says that too many are proven liars | 45 | 45 | 45 |
| is not done a minute after the last fault | 37 | 37 | 21 |
| says `done` with a **wrong** copy | 85 | 85 | 36 |
| says `done` with a right copy | 0 | 0 | 0 |

The first row is also 33 on both sides of 524b8ec, which brought the partners.

e26cef7 has a contradicted piece read again at once, where it used to wait behind the peer's share. So the second read now comes while the cache is still stale, contradicts the quorum again, and ends the job.
Of the 65 nights that changed, 49 used to end in a wrong copy, and 16 in waiting. No night lost a right copy, so the change stays.

The 36 wrong copies are the known limit in [stale-cache-convicts-peer](bugs/stale-cache-convicts-peer.md): with no hash, a peer believes its own reads. The simulator counts a stale peer as a liar, and so never looked at its output.

### Why a convict may not refill a wiped peer

These nights use the checksum rule. The straggler reads through the stale cache and is paused from 2 s to 102 s. Another peer is killed at 80 s, and returns five minutes later with an empty disk.

| The wiped peer | 8 peers, 991d55c | 8 peers, now | 40 peers, 991d55c | 40 peers, now |
|---|--:|--:|--:|--:|
| is refilled | 50 | 50 | 10 | 5 |
| had left by the rule, so nobody stayed | 0 | 0 | 0 | 3 |
| finds only the convict, and takes nothing | 0 | 0 | 0 | 2 |

The last row is a race. The wiped peer meets the straggler's old claims, convicts it, and hangs up. From then on it takes only those pieces from it whose roots are already sure.
The endorsed list would make them all sure, but it travels only on the link that was just closed. In seeds 1 and 2 the conviction came 5 ms after the request for the list.
In seed 5 the list came 0.3 s before the conviction, and the peer was refilled. One that loses the race waits, and names an `--overdraft`.

**Not mended.** We weighed three ways, and built none:

- Fetch the list from a convict on a visit. That changes what visits carry, and helps only if the convict is honest. A real liar would simply not stay.
- Take a convict's bytes provisionally, and let the checksum judge. That has the same gap, and lets a proven liar spoil each try.
- Keep ℓ+1 partners for a member that goes down while it waits. Only this mends the whole kind. But a peer would have to stay for partners that it has heard finish, until they may leave too.
  That is another rule for leaving, under which a dead member holds its partners' partners as well.

The copy and the bill are safe meanwhile. Agents, or a `--linger` that outlasts a reboot, keep honest peers there.

### More partners stay

The third way is now built, in a form that holds nobody for a dead member. The straggler is the one that knows that a partner went down without hearing it finish. So with its `Release` it names that partner
to ℓ common partners, and to at least one. They treat it as one that has not released them, which the ten-minute rule already covers. The price is that many more idle processes for those minutes.

In the test, the straggler dies before the wiped peer returns. That peer got no copy under the crash, checksum and quorum rules, and now gets one. The nights of the table above were not played again.

Having each peer withhold its `Release` from a few partners until it may leave itself was rejected on paper: every exit would take half a round trip more, and a lost last message ten minutes.
A disk that is lost after the last `done` still finds the fleet gone. Only staying longer helps there, which is `--linger`.

## Needs are recorded again

The five tests that nothing replaced are back in internal/protocol/needs_test.go, with the same steps and limits. `TestARefusedNoticeStartsNoClock` is now
`TestARefusalBeforeTheFarewellStartsNoClock`, as there are no notices. [restart-forgets-waits](bugs/restart-forgets-waits.md) has the fix.

## The rules in detail

### Partners

A member's **partners** are the 16 before it and the 16 after it in one seeded shuffle of the
roster, so in a fleet of up to 33 they are all the others. There are more if the chance that all of
some member's partners are faulty would pass `--risk`. Under the direct rule there are none. A dead
member keeps only its partners running. So does one that can only dial out, and a convicted one that
has not finished.

Each partner calls the other and keeps the connection open. A peer makes its calls once it holds
three quarters of the pieces, or when it is called, and repeats a failed call every 5 s. Only `Done`
travels on a call:

| Field | Says |
|---|---|
| `Finished` | I have finished. This counts only on a call that the hearer made to the roster's address, so it cannot be replayed, or said by a second machine with the same key. A poll on a new connection takes it back. |
| `Release` | You may go: I have heard you finish and have synced your done message to disk, or I wait for nobody. |
| `Farewells` | My signed done message, and those of common partners that I know to have finished and that may be gone. |
| `Missed` | Stay for these common partners, which went down before they could hear me finish. |
| `Excused`, `Successor` | These members finished under [an earlier seal or roster](partners.md#the-rules-in-detail); there was such a job. |

So the fleet exits one round trip and one sync after the last `done`. A peer with `--linger`, or an
agent, waits for nobody. It calls 5 s after finishing, and only until each partner has heard it. A
finished `get` that is stopped stays up to 3 s for partners that have yet to hear it.

Neighbours learn that a peer has finished from a heartbeat that it sends at once. A visitor that is
fetching keeps its host too. [Followers](followers.md#the-rules-in-detail) have no partners.

Under the quorum and checksum rules, where not all are partners, a peer also stays until it holds
ℓ+1 done messages for its list of roots. A latecomer's partners can then convince it by themselves.
A peer that waits for no partner gives up on those messages after 30 s.

### A partner that is not there

A port **refuses** when its machine answers that nothing listens, or the partner hangs up without a
word, as one does that works on another job. Anything else is **silence**.

| The partner | is waited for |
|---|---|
| is not known to have finished this job | without end |
| has said `Finished` in this run, but not `Release` | for 10 minutes from its last answer; or until it has refused for 30 s, if it was still connected once this peer had finished and has not been silent since, or has called to say `Release` |
| finished once, and refuses | for 10 minutes; or for 30 s if most are gone and this run has not heard from it |
| finished once, and is silent | without end, unless most are gone and this run has heard from none of them |

**Most are gone** when more than (k+f)/2 members, or all the others, have refused for 30 s. In a
large fleet this counts only the partners that the two have in common, with f scaled to match.
Members that this run has heard from count only if an earlier run finished on this disk. So the last
peer to finish stays ten minutes for a member that went down while it waited. It has ℓ common
partners do the same, and at least one, in case it dies or is convicted. A member that loses its disk
after it has heard all its partners finish [comes too late](partners.md#the-rules-in-detail).

A finished peer records which partners it has seen at work, until it no longer waits for them. After
a restart it counts those as heard from. A partner that has polled since it finished may have lost its
copy, so the ten minutes apply to it only if most are gone. Refusals count only from when a partner is
known to have finished.

A member that is removed from the roster is given up 30 s later, unless the roster has gained another.
A finished member whose own key is removed gives up all its partners, since they refuse it.

A partner **finished once** if it said so in this run, or an earlier run saved its done message.
Under `--faults crash` a done message that others pass on is enough too. Liars could replay one, so
under `--faults byzantine` it counts only if most are gone, or with more than ℓ common partners as
witnesses. Where ℓ is over half of the common partners, a majority of them will do.

After 5 s a finished peer gives a `waiting` event that names whom it stays for. It also
[gives way](../docs/errors.md#exit-codes) to the next `get` on its output.

### A new seal or roster

Either makes a new job, whose shuffle may be another. A `get` takes its waits along, and records them:

- An old partner that is not known to have finished stays a partner, through any number of changes.
  A member answers any member's `Done`, but waits only for its own partners.
  So such a partner may leave without a word, and once it has finished it is gone after 30 s of refusals.
- If this peer or a partner has finished, any other old member may have left. It is **excused**: it has 30 s to answer,
  or ten minutes if it is running on another job.
- In a fleet of over 33, a member that hears of an earlier job stays until its own is 9 s old, so that its old partners can call.
- The first `Done` of an answer names, in `Excused`, those of the caller's partners that finished an earlier job and are
  unheard of in this one. Once more partners have named one than may lie, 30 s of refusals end the wait for it.
  In a fleet of over 33 a new member may hear of too few, so give it `--linger` if some have left.

With no hash, a finished node does not move to a new roster while followers are fetching from it, unless k−f members are running to sign the new job.

### A peer that comes after the fleet has left

It cannot tell that from a fleet that has yet to start. So it waits, and names an `--overdraft` that
is large enough. With an overdraft, a stalled peer reads past the gate. The fast path doubles the
ranks that it reads at each stall. The backstop reads one lacking piece at random, and twice as many
each time that it has again gained nothing for 5 s, or everything if it reaches no other peer.
`--overdraft-after` holds both back until the peer has gained nothing for that long.

[partners.md](partners.md) has the reasons and the measurements.
