# One socket for each liar in the lab

2027-01-08. **Decision:** all of a liar's connections to the lab's relay share one socket, and the lab's vault holds a bounded number of connections. No attack or scenario changed.

## The problem

With 300 liars of 800, [the lab turned away](bad-nights-measured.md) 145,000 to 1,200,000 dials in each run, and two runs of three died as they started. A process here may have 20,000 open files.

By the simulator's counts of links, that night has about 9,000 connections: 3,000 between honest peers, 2,500 from them to liars, and 3,840 from liars to their 80 victims. The relay had room for 7,470.
So it was always full. A squatter that is turned away calls again ten times a second, which explains the large counts. Honest peers do not dial often: each makes about 30 links in the whole night.
But their calls had to compete with the squatters' for every free place.

The vault was allowed four connections for each peer, and nothing enforced that. Each peer starts with eight spot checks and its first reads. That is the likely cause of the runs that died.

## Options

| | Why, or why not |
|---|---|
| Several relay processes | Argued: they would have to share each link's rate, or carry most bytes twice |
| The adversary inside the lab's process | Argued: `squat-800` goes round the relay with 16,000 connections, which would then be the lab's |
| **A stream multiplexer (smux) for each liar** | A connection to a liar takes one file instead of two, and is still slowed and counted |

At first each liar's socket had a port of its own, which took one caller. One test found that port closed, probably by a stray call from a test beside it. The socket now comes through the proxy, under the liar's name.

The vault gets an eighth of the files, and keeps no connection alive once it is nearly full. With a fifth, the relay turned away 6,793 dials in one run.

## What it gained

`attack-800` with no hash went from 3.57 floors and 142 shares to 2.13 and 118, with no dial turned away and no change to the peers for it. That is one run of each on 32 idle cores, with different seeds.
So most of that night's miss was the lab's own. We had first blamed the processor.

## Limits

A stream may have 256 KiB on its way to the relay, which is more than a socket had. Under the quorum rule the peers want more connections to the vault than it holds, so some of their requests wait their turn.
