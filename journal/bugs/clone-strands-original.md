# A clone of a machine stranded its paused original

**Showed.** A member was paused, and a second process with its key ran at another address. The fleet took that one's word, and left. The original had no copy, and nobody to ask.

**Found by.** A lead from the outside tests of 0790001, made to happen afterwards.

**Cause.** A member is its key, and a word counted from whichever address it came.

**Fix.** Members call only roster addresses, so a process that has had one call is the right one. Any other has its own address tried before its first call of the roll (`mesh/twin.go`); at first by itself, and [now by a member](clone-resolves-to-itself.md).
If something there has its key, or picks up and stays silent, it warns, and makes no such call until that port refuses or a member reaches it. The fleet then has to ask
the original. A call that is refused, dropped, or answered by something else holds nothing back, as that is what NAT and containers do.

**Cost.** A few connections, and 2 s at most for each, for a peer that nobody has called. A member whose address leads every caller to something that
picks up and says nothing is waited for, as a paused one is.

**Left.** An original that has yet to start, or whose whole machine is frozen, off or cut off. Its address then refuses or drops every call. So does that of a sound member behind a
firewall, or behind NAT with no forwarded port, which finishes by its own calls. Neither the fleet nor the process can tell the two apart, so whatever waits for the first
waits for the second. Nor would it do to give up firewalled members. A clone has the key, so it can sign the farewell, and say that it has finished. The fleet then sees a member that finished
and whose port refuses, just as after a `--linger`. It must either give that one up after some time, and an original can be later still, or never exit after an early leaver. Give each machine its own key; `--overdraft` lets the original finish alone.

**Not built.** Counting only words that come from a call to the roster's address, and refusing to start unless a call to one's own address comes back. The first holds the
fleet for that firewalled member, and the second stops every peer behind a router that does not turn calls round.

**Test.** `TestTheFleetWaitsForAPausedOriginalThoughItsCloneIsDone` fails without the fix. `TestAPeerThatIsAloneAtItsAddressCallsTheRoll` and
`TestAPeerWithATwinCallsTheRollOnceThatHasGoneOrAMemberHasCalled` show who is not held. `TestACloneStrandsAnOriginalThatHasYetToStart` is expected to fail.

**Since then.** Mended by [partners](../partners.md): only an answer from the roster address counts, so the fleet waits while the clone runs, and for ten minutes after. A member behind a closed port now keeps its partners too. `TestTheFleetWaitsForAnOriginalThatStartsAfterItsClone` holds that.
