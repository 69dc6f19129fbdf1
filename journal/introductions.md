# Agents with no roster, before their first job

**Problem.** A new user started three agents with `--join` and closed `--hours`. `mete status` saw one of
three, and `mete sync` woke one, which then waited for the others. Only a job's links filled the directory,
and notifications went only to the directory.

**Options.** Only the last was built; the others were rejected by argument.

- Also notify the `--join` addresses. That does nothing where `--join` names one node.
- Make callers known, and keep the fanout of twelve. With one named node the graph is a star, so the
  thirteenth agent is never told. The test has sixteen agents for this reason.
- An introduction, after which each end passes the next order to *all* whom it has met that way, and then
  forgets them. Notifications keep their format. An agent whose first look begins a job makes no call.

**Cost, computed and not measured.** A waiting agent makes four calls in about 90 s, to the same nodes each
time. If 10,000 wait and `--join` names one node, that one answers 110 calls a second, and makes 10,000 calls,
64 at a time, for an order. It keeps at most 16,384 addresses. Fleets with a roster refuse introductions, and
those without have no liars.

**Gain.** `TestAgentsWithNoRosterAreShownAndSyncedBeforeTheirFirstJob` failed in both shapes, and passes.

**Left open.** An order reaches only agents that have introduced themselves by then, which takes up to 30 s
after the named node starts and two minutes after it restarts. An agent with nothing new to sync passes an
order one step only, so with many `--join` addresses a postponed latecomer may be missed. Agents that have had a
job do not introduce themselves to a named node that has restarted. SIGUSR1 wakes any one agent.
