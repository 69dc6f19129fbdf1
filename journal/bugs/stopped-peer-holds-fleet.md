# A peer that was stopped after its `done` kept the others from exiting

**Showed.** A peer finished, and went before the last one did. The others never exited: in a large fleet with liars declared, if a signal stopped it; in any fleet, if its
`--linger` was under 3 s; and those that it had polled, if it had fetched a lost copy again.

**Found by.** Testers of [early-leaver-holds-fleet](early-leaver-holds-fleet.md) and [polled-leaver-holds-fleet](polled-leaver-holds-fleet.md).

**Cause.** Notice was given only where peers may lie, and only before a `--linger` ended. A farewell was signed 3 s after `done`, and went only by gossip.

**Fix.** Under every rule, a peer that has finished calls each member once: when the roll has not begun after 30 s, and when it is about to stop, for which it stays up to 3 s.
One that stays, by `--linger` or as an agent, at first gave none while it stayed. It now does so after five minutes, if it still lacks a farewell.
A peer that is about to stop signs its farewell at once, and hands it over in the call. A notice says only that its sender has finished. It gives no word, and its refusal starts no clock.
No rule for leaving has changed, so liars and old farewells gain nothing.

**Cost.** Up to 3 s at exit, if some member is silent. One or two more calls for each pair, on a night whose last peer trails by over 30 s, or where peers leave by
`--linger`: 200 simulated peers made 2.3 in all with one late, and 1.1 with none. Agents and lingering peers make those calls too, on a night whose last peer trails by five minutes or never comes. A `Roll` may name 1,024 members, not 128. A member that gave notice, is reinstalled, and is still down ten minutes after the last `done` is now given up in
large fleets with liars too, as it was in all others. It looks just like one that was stopped.

**Left.** A peer that is killed outright, or loses its network, before it has given notice. That is within about 30 s of its `done`, or five minutes if it has a longer `--linger`, or is an agent. And 3 s
may be too short to reach enough of a large fleet over long links. The wait is then for a member that has closed its port, and that no more than ℓ peers saw finish. On another night
those ℓ are liars, the farewell is an old one, and the member is late. The rest of the fleet sees the same on both, and must stay on the second. A shorter wait before the
notice would narrow this, at the price of those calls on every night. It cannot close it: a peer that is killed a moment sooner is simply dead, and is waited for without end.
Nor can a farewell show that it is tonight's. It would have to name something that each member has drawn since it started, and members may start after its signer has died.
So all that is left is to give up after some time on a member that nobody trusted saw finish, and that would leave a late one behind.

**Test.** `TestAMemberStoppedAfterDoneHoldsNobodyForGood`, `TestAPeerThatWasRefilledGivesNotice`, `TestAPeerThatStaysGivesNoticeIfTheNightGoesOn` and `TestAPeerThatStopsAtDoneSaysThatItHasFinished` fail without the fix.
`TestFaultsAtTheEndOfANight` aims stops, cuts and damage at the roll call. `TestAMemberKilledJustAfterDoneHoldsALargeFleetWithLiars` is expected to fail.
Two cases were mended later: [witnesses-keep-silent](witnesses-keep-silent.md) and [stopped-blamer-holds-fleet](stopped-blamer-holds-fleet.md).
Of 48 real peers with liars declared, one was stopped 5 s after its `done`, before the last had begun. It took 0.09 s to exit, and the rest exited 610 s after the last `done`.

**Since then.** Mended by [partners](../partners.md), which hear of a `done` within a round trip. `TestAMemberStoppedAfterDoneHoldsNobodyForGood` now kills one after 100 ms. A peer with `--linger` tells partners that are still far behind only after 5 s.
