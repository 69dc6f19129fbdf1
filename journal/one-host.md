# One Host for each process

## The problem

A node owned the port. Between jobs an agent still had to take notifications and answer for its status, so it ran a
second mesh with no handler, closed it to lend the port to each node, and opened it again afterwards. Every call under
way was cut off twice a job, and for a moment the port refused, which other peers read as "has left". Bandwidth limits
and admission control were made anew for each job, so two datasets could never share them. And `mesh` opened its own
sockets, so a test of a fleet needed processes.

## The design

`mesh.Host` owns the port, the limits, admission control and the pace of handshakes, and is given its `Transport`.
`Join` adds a job, `Handle` adds a service by ALPN name, and `Stay` keeps the port open between jobs. One function,
`updatePort`, decides whether the port is open and where. `get` never calls `Stay`, so its port is closed while it has
no job, as termination detection requires.

| Question | Options | Choice |
|---|---|---|
| Who has the key? | Fix it in `NewHost`; or give it with `Stay` and `Join` | The second. An agent reloads its key and roster, while a job keeps those that it began with, perhaps for hours. With a fixed key a rekey would need two Hosts on one port, which is the lending again |
| A call for a job that has joined and not started | Refuse it; or hold its handshake | Hold it, as the kernel's backlog did before. Services are answered meanwhile |
| Whose admission slot and pace? | By roster index, as before; or by key | By key, because an index means nothing across two rosters |
| Several jobs at once | Route by the caller's key; by the first message; or by the TLS hello | Not built: a second `Join` gets `ErrJoined`. Datasets may share members, so the key cannot decide, and the first message comes after the roster has been needed. The hello must name the dataset, which changes the wire. `routes` is the one place to change |

The pace's per-member state is cleared at each `Join`. It holds each member's newest token stamp, so without that a
member whose clock had once run ahead would lose its allowance until the agent restarted.

A service gets a `Remote` with a name and a key but no index, so a caller that is on no roster will fit it.

## Checks

Two peers of this build and two of 991d55c made exact copies together as `get`, reading 75 of 300 chunks each. As agents
they synced two versions, with `mete sync` and `mete status` of each build addressed to the other.

## Deleted

A caller took "no application protocol" for a build from before `mete-twin`, and called anyway. The release answers that
name, so the fallback went, with `TestAMemberThatCannotLookForATwinIsCalledAllTheSame`. The only peer that still gives
that answer is an agent between jobs, which would refuse the call too.
