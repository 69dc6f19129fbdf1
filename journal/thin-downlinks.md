# Thin downlinks

## The problem
The audit's seed 5005 has 800 peers, 300 mixed liars, a checksum and 640 kB of data. 57 honest peers have a downlink of 43 kB/s, and 28 of those
were not done at the deadline, 310 s. Some were still crawling after ten minutes ([audit.md](audit.md#thin-downlinks-among-many-liars)).

The simulator had no downlinks, so it got them first: the links take turns at 32 KiB, as real sockets do. With 200 peers, 75 liars and 14 thin peers it showed
the same thing, and every link could be looked at. There were five causes, and the guess in the audit (too many neighbours) was only one.

1. **Windows were for each link, and nothing added them up.** Twenty links with 64 notes and 16 KiB of pieces each are 20 s of this downlink. Every timeout
   then fired, so requests were repeated and neighbours were struck. A ring dials ahead when a greeting is late, and one peer had 73 links.
   An earlier fix (`noticeChoking`) covered pieces only, and waited for a piece to arrive before it noticed.
2. **A peer that lacks claims turns true pieces away.** It has seen only a liar's claim, so it strikes the honest giver and drops the link,
   often the very one that was bringing it the missing claims.
3. **Liars that echo every offer and answer nothing** were caught only once their offers had been looked at. Behind a full window they never were: one peer had 269,000 waiting.
4. **Convicted liars gather at whoever has not yet heard.** Nobody else will have them. That peer had 20 callers or more, and their gossip alone was half its link. That they were convicts is inferred, not counted.
5. **A dispute could be buried.** This one has nothing to do with downlinks; see below.

## What was tried
Simulated, 200 peers. Each cell is the last thin peer's time in seconds on each seed, and a dash is "not by the limit", 200 or 300 s.
A night with liars is chaotic: any change moves the *fast* peers' time by up to a factor of two on the same seed. So only large differences mean anything.

| Build | 25 kB/s | 16 kB/s |
|---|---|---|
| Before, seeds 1 to 5 | 90, –, –, 130, 93 | |
| One scale on all windows, and timeouts stretched by the shared delay | 117, –, 109, 126, 94 | |
| Disputes in order, and a flag that stops offers | | 144, –, –, –, – |
| The same, and claims before pieces | 52, 76, 90, 75, 76 | 96, 118, –, –, 114 |
| The same without the flag | | 124, 128, 193, 133, 131 |
| Shedding useless links, evidence first; with the flag | | 85, 110, 110, 117, 91 |
| The same without the flag | | 77, 108, 182, 151, 112 |

With no liars at 10.6 kB/s, the last thin peer went from 113–122 s to 63–70 s.

**The flag** (commit 0df7873) was a field in the pulse: "offer me notes only if I have asked you for your history". Offers were the largest item on the link,
and in the simulator it looked the better of the two. With real processes it was a disaster. The peer now depended on two links for all its claims, cause 2 kept closing them,
and each new history started from the top.

| Seed 5005, real processes, one run each | Thin peers not done at 310 s |
|---|--:|
| Before | 28 of 57 |
| Scale, timeouts, disputes, claims first | 2 |
| And shedding, with the flag | over half |
| And shedding, without it | 0; the last at 212 s |
| And keeping a link while its history comes | 0; the last at 190 s |

All of these predate turning callers away, and the review's limits. The last two ran beside other heavy work, which slowed the fast peers as much. Keeping such links might have saved the flag too, but it was not tried again:
it makes a peer rest on fewer neighbours, among liars, and it needs a new version of the protocol.

The regression test is harsher still, 4 kB/s among liars that also flood, and it failed twice more.
- **The scale recovered while nothing was being asked,** and then twenty full windows went out at once. So for a minute after a long queue the links also share one second's worth of pieces.
- **Replacing one caller by another costs more than either.** A new link's first words can be seconds of such a downlink. Turning callers away took the slowest peer from
  over 180 s to 87–116 s, on eight seeds; the finished code, at 32c2a72, took 79–153 s on seeds 0 to 11. Stretching timeouts by four or six times the delay, not two, made no difference.

## Telling a queue from other trouble
Lateness is measured on pulses, which flow whether or not anything is asked for. A link made behind a full queue takes the queue for distance, so the median
of the one-way delays read 0 in the worst collapses. Round trips have no such bias, but also grow with a thin *uplink*. The peer now needs both: a quarter of its links
late on the way in, and three quarters late on the round trip. It was thought that liars could not hold three quarters of a peer's links for long. They can, by calling: see [the review](audit.md#a-review-of-the-changes-since-faf3975).
Silence counts as lateness only if some pulses really were late, or a peer that was cut off would keep dead links for half a minute.

## What it cost elsewhere
A machine that is short of processors has late pulses too, and I guessed that the same treatment would do it no harm. The outside harness's `three-hundred-liars`, whose first
half-minute is bound by checking signatures, said otherwise. Worst over floor, on an idle machine and seeds 91 to 93:

| Build | |
|---|---|
| Before (faf3975) | 1.23, 1.25, 1.26 |
| 5bba7ea | **1.50, 1.51**, and one stopped for time |
| 412d6b2 | 1.31, 1.25, 1.26 |

Nine peers in ten had narrowed their windows, which only gave their processors more messages to handle. A peer whose own ticks come late now leaves them alone.
That mended the median but not the worst (1.57, in one run elsewhere): the minute of sharing kept stragglers from widening theirs. It is the mistake of
[stragglers.md](stragglers.md#a-choke-that-outlasted-its-cause), made again, and has the same cure: it applies only where full windows would take seconds to drain.

## Under the quorum rule
Seed 5022 has 300 mixed liars and no checksum. It had never been run, and at 412d6b2 it failed: over three quarters of its 44 thin peers were not done at 289 s.
The machine was saturated, so claims were fetched slowly; peers took that for a stall and called more readers, who signed more. The log grew to 13,600 notes.
And each new link spelt out every root again, so that a batch could weigh 1.8 kB and not 0.2.

- While most links have claims waiting to be fetched, a stall grew at an eighth of the pace. It is slowed and not stopped, since liars can offer for ever.
- A peer on a full downlink does not call itself starved while claims pour in. The two that were looked at had read about 820 chunks; one of them now reads about 150.
- Such a peer asks for all leading roots to be cut short, once few batches bring it a new one. That needed a field, and so `mete/3`.

With these three together all finished, the last at 271 s, which is little room. The links that bring a history then got a window of eight at least,
and at 4a33417 the last was done at 239 s. It was chance: the audit ran the same commit, and one thin peer was a second short of the deadline.

**Slowing the stall was a hole.** The auditor had liars call everyone and offer 512 made-up names once. That made most links look behind, and a simulated night of 48 peers went from 22 s to 265 s
(52 s before the change). The stall is now slowed only while the peer's own ticks are late, which liars cannot feign, and for two minutes in all.

The remaining 30 s came from an older rule, that a peer which is behind with its notes marks nobody for signing too little. Asking also that half of the links it dialled be behind gave 30 to 33 s.
Asking that the median signer's claims still be rising, which liars cannot bring about, changed nothing (52 s); presumably the stall's spare readers kept it rising. Asking that even the quickest link be slow with its notes
gave 22 s, as with no attack, and is in. On links that are full of pieces notes are slow anyway, so there the attack still works.

**The flag again,** now that links with a history are kept, and sparing only claims: at 16 kB/s the last thin peer took 90, 128 and 124 s with it and 85, 109 and 112 s without under the quorum rule, and one seed of three
did not finish with it under the checksum rule. It stays out.

Much of this night is the wait for a saturated machine. A fifth of a simulated one went on working out, for every offer, which roots a link knew; those already known are now skipped.

None of this gave the night room. What did was [not needing the claims](endorsements.md).

## The buried dispute
Several simulated nights ended with a peer, thin or not, still not done after five minutes. The one that was examined held all the data, with one forged piece, beside finished neighbours. A starved peer
hears claims far out of turn, and liars had signed junk for every piece, so it had 800 disputes. Every other try at each was a call to the signer, there are four of those at a time, and
a try that could not call was not counted. The dispute that mattered had been tried once in 100 s. Rivals were also picked by the number of the try, so some could only ever fall on a call.

Now rivals come in their readers' order, each is tried both ways, and a call that cannot be made is skipped. After a mismatch, the dispute whose rival stands earliest goes first:
liars can sign for every piece, but head only their share of the orders. The test for this failed at first because the peer's disputes over its *own* pieces kept its only link busy.

## Drowned by pulses
One of 3,000 drawn nights of attacks on endorsement (seed 220001362) passed its limit of 15 minutes. A peer with a downlink of 4 kB/s had started over, and the others were done at 65 s.
Its queue grew to over a minute, so it looked silent, and everyone called it. After three minutes a crowded peer must let callers in again, since liars can feign a queue.
It then had 34 links, which brought up to 60 pulses a second, and hardly a piece. No window holds back a pulse.

| Tried, on that night | It ends after |
|---|--:|
| As it was, with the limit lifted | 1,110 s |
| No claims fetched once the roots are endorsed, even in a stall | 830 s |
| No end to turning callers away. That would let liars keep them out for good | 423 s |
| **A link whose round trip is over 4 s gets one pulse in two seconds, and no more** (2536d49) | 458 s |

The sender knows the round trip already, and a liar can make only its own link look jammed. With 14 different jitters, 8 nights failed before, and the rest took 214 to 829 s. Now none fails, and they take 209 to 494 s.

**What remains.** That is still several times what the link could do. And gossip reaches a jammed link only when its turn falls just before the keep-alive, which may be seldom.
So a fleet in which every round trip is over 4 s will suspect more of its members, and read more, within the gate. That cost was found by reading, and not measured.
