# A follower whose neighbours all lie

**Decision:** a follower that its neighbours have let down goes by the members' word first, and one with minutes to go asks
members of other zones too. The core also bounds the fast path's links with each node.

## A fifth of 10,000 are hostile

    mete-lab sim --followers 9936 --night hostile --rule seal --seed 1

This [took 2.44 floors](followers.md#results), and we had blamed zones that fall behind their members. The causes were two others.

**The start.** After 16 s the median node of 1,000 held 9%, where one of 300 held 24% on a quiet night. Members had asked
withholders for the seal's pages, and [waited for them](paced-by-the-honest.md).

**Small racks.** The slowest follower was in a rack of four. Liars name only each other, and claim the caller's rack. Its list of rack
mates filled with them, and it tried any rack mate before a follower of another rack that a member had named. Thirteen of its
fourteen links led to liars. To see that in half a minute, we put 260 followers in one zone, in racks of 12, with 32 members.

| Change, each on top of the last | Slowest node, mean of four seeds |
|---|--:|
| None | 2.13 |
| With two useless links, call those whom members named first. A link that is late counts as useless | 1.73 |
| So does one that has brought nothing in 4 s, once any other has brought something | 1.66 |

These gained nothing, and were not kept:

| Also tried | Without | With |
|---|--:|--:|
| Not calling a barren candidate again for a minute | 1.66 | 1.70 |
| Calling nobody whom only followers have named | 1.70 | 1.73 |
| Members charge their followers no higher price for giving nothing back | 1.66 | 1.73 |

At the full size, at 27b45039:

| Seed | Slowest, floors | Median follower | Copies read | Most into a zone | Median follower's handshakes |
|---|--:|--:|--:|--:|--:|
| 1 | 1.83 | 1.51 | 1.04 | 1.25 | 53 |
| 2 | 1.72 | 1.50 | 1.03 | 1.43 | 61 |
| 3 | 1.72 | 1.50 | 1.04 | 1.34 | 53 |

Still slow: a member whose zone has no other honest member. It is fed from other zones as a taker, and took 1.8 to 2.0 floors.

## Ten minutes on a drip

A follower whose sponsors all lie [waited for the backstop's blind probe](rare-stalls.md). We weighed two mends that we did not build. An earlier
probe would cost ℓ+1 visits by every follower on every long night. Members could report their pace, but a liar would then choose who feels hungry.

All that the follower lacked was a link to an honest member, since the swarm already escapes a drip once a finished neighbour is in sight. So
every other one of its routine asks now goes to another zone, which adds no ask. On six variants of that night the slowest took 10.6 minutes
before, and 52 s in the first trial of this rule.

A drip is still tolerated if it will end within two minutes. By the code, so is one that answers every request within a second and never
runs dry. No attack does that yet, and the blind probe would end it.

## Two members that never exited

    mete-lab sim --fast-path hostile --followers 8 --seed 7014

One member had 1,435 links after six hours. Its flooded downlink delayed each caller's hanging up, and the saboteur closed few links itself. Links
share the downlink, so the calls between partners got less and less of it. No promise may depend on the fast path, so the core now keeps at most
four of its links with one node. The night and the saboteur are unchanged, and the night passes.
