# An own read is one vote, and a convict is none

One wrong read could [end in a wrong copy](bugs/own-stale-read-beats-quorum.md), [lower every quorum](bugs/flipped-spot-check-admits-forgery.md), or [strand the fleet](bugs/one-flip-strands-whole-fleet.md).
[The design](../docs/design/protocol.md#damaged-reads) has the rules that were chosen. They replace the counting of convicts, two triggers for distrusting one's reads, and a misled peer's timeout.

| Option | Broken nights of 300, with a misled peer | Worst bill among forgers, 24 peers | 100 peers |
|---|--:|--:|--:|
| Before | 135, with 46 wrong copies | 6.5 shares | 19.1 |
| A second read before any conviction, and a pardon that unsettles | 93, with 11 wrong copies | 7.1 | 25.0 |
| **Quorums of voters alone, for own reads too** | 0 | 10.7 | 39.6 |

Bills are means of three simulated nights. Among 800 real peers the gap [is far wider](cost-of-the-fixes.md). The chosen rule leaves quiet nights and silent liars as they were, at 12.7 and 39.3 shares among 100.
The second option is on the branch `second-read-before-conviction`. It is cheaper, but a stale cache gives the same bytes twice, and ten of its eleven wrong copies had one.
It was built without the rule for own reads, so the first column does not isolate the counting of convicts.

Asking for a quorum only once a read is challenged was not built, since a peer could finish before the challenge came. Counting only upheld convictions was [built later, and undone](proven-convicts.md).

## What the simulator found

It now judges a misled peer as honest. Of 1,700 such nights during the work, 8 failed, for three causes: a gate that stayed shut when all voters were exposed, provisional bytes in a file with only a CRC,
and a read that passed for confirmed after its disk had rotted. Those 8 pass now.
A later sweep of 12,739 drawn nights (`mete-lab sim --misled`) had 5 failures. In three, a peer threw away the read that showed it to be misled, and bought it a third time; it now keeps that read as provisional.
In one it [gave up](bugs/outvoted-read-fails-next-job.md). In one, with round trips of four seconds, it was [still fetching](bugs/misled-peer-crawls.md) after 15 minutes.
The next 5,412 nights had 5 more. Three were as slow, and two came of [a damaged journal](bugs/damaged-journal-confirms-read.md).
Of 1,900 more on the final code, one was as slow. In two a misled peer [repeated a sound read](bugs/flip-among-liars-strands-reader.md), which the checker now excuses.

## Tests that were replaced

These asserted the old rules, and now assert the new: `TestSettledAgreesWithTheRule`, `TestAPardonUndoesWhatConvictionsSettled`, `TestItAgreesWithItsTwin`, `TestConvictionsThatWerePardonedAreNotReplayed`,
`TestAMisledPeerThatFailsLeavesNoContestedReadAsSaved`, `TestOnlyAVoteForTheLeadingRootPaysADebt`, `TestVisitsInEveryOrder`, and the `refutation` fixture in `replica`.

## Left

- Liars that win over most of the roster are now believed against two own reads, where the peer used to stop.
- With no hash, 2f+1 peers, f down and one misled, the rest [can wait](bugs/flip-strands-hashless-fleet.md) until a peer returns or they get `--overdraft`.
