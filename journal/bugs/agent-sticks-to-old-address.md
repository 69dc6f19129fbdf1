# An agent kept asking a server that the vault's name had left

**Found by** a model tester, on other tools' public bug reports.

**How it showed.** The vault's DNS record moved, and the old server stayed up. A new `get` had the new release, and the
agent never did.

**Cause.** A name is looked up only for a new connection, and the agent's polls kept its connection from ever being idle
for long.

**Fix.** Every source that speaks HTTP retires its connections once they are a minute old, at the next lull, or after
ten minutes without one. All go together, so no pool holds both servers. That costs an idle agent about one handshake a
minute, and a busy sync a slow start of each connection as often. An ordered look may still ask the old server within
that minute, as it would while a resolver keeps the old record.

**Test.** `TestAnAgentLeavesAServerThatTheNameHasLeft` in internal/fleettest.
