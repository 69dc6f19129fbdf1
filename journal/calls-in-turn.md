# Calls take turns on a choked link

**The problem.** [A follower behind 8 kbit/s](bugs/handshakes-choke-thin-follower.md) never finished. Its loops began about three calls a second, and the link carries less than one handshake in that time.
The pace cannot simply be lowered. A finished `get` stays only for a follower's next call, so calls that are refused or get no answer must not put that off.

The rule is in `internal/mesh/turns.go`, below all the loops that call. Each row has the seconds that 5 kB took from 16 agents. From three agents, which cannot be called so often, they take 35 to 46 s.

| Option | Seconds | Verdict |
|---|---|---|
| None | Over 240 | |
| Connect freely, and let only the handshakes take turns, under an allowance that halves | 136, 145, 152 | Dropped. With a queue of 10 s each SYN is sent many times, and those alone kept the link full |
| One call at a time, from before its dial | 119, 119, 151 | Handshakes succeeded, but back to back they left nothing for the links that they had made |
| **The same, with a lull of four times its length after each slow success** | 55, 61, 78 | Kept |

**What begins a spell.** A handshake that times out may have met a paused process, so it counts only if its connection took 1.5 s longer than the quickest. A kernel answers at once, so that shows a queue.
Three such overruns with no success between them begin a spell of two minutes, and each further spell is twice as long. Four brisk calls in a row end it.

**Who goes next.** The newest call does, since it has the most of its time left. Served in order, each would get its turn just before its caller gave up. A call that gets no turn fails at its own limit, as it would on a slow link.

**Costs.** A process that has had no such overruns never waits. During a spell, a callee that gives no answer holds the others up for 2 to 10 s, and a slow success for up to 30 s.
Liars that delay their kernels' answers can begin a spell, if a node calls three of them with no honest success between. That costs only time.
The calls of the swarm and of loans still have a limit of 20 s, which a link of under about 100 bytes a second cannot meet. Only a visit's limit grows. So [the thinnest links still crawl](bugs/thinnest-links-starve-follower.md).
