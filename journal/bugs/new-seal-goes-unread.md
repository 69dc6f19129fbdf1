# A new seal with the old one's mtime and size was never read

**Showed.** With one fixed mtime on every file, `get` said done with an earlier night's bytes on about one night in three. An
agent never found such a seal.

**Found by.** An outside test of 0790001.

**Cause.** The trailer was kept under the seal's ETag, which on a web server is only mtime and size. An agent watches the same
things.

**Fix.** Under such an ETag the trailer is read at every look, and a kept table is held to it. A `node.SealWatch` reads it again,
with no listing: when a peer meets another job, with gaps that double; while an agent waits for a seal, likewise; and in an idle
agent once in 60 times `--every`, or in as many times as there are peers. The first agent to move prompts the rest.

**Cost.** A chunk or so at each start, and at most 24 a day for an idle agent at the usual pace. A peer that is at `--max-reads`
goes by the trailer that it has.

**Test.** `TestANewSealIsReadThoughItHasTheOldETag`, for `get` under two rules, and for an agent that waits and one that is idle.
0790001 says done with the old bytes under `get`, and its agent does not wait.

**Tried.** Having a waiting agent list the whole tree again and again. That left idle agents blind.
