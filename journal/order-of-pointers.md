# An output keeps to the order of its pointers

**The problem.** Three checks put a withdrawn release back: [`get` behind a cache](bugs/get-follows-older-pointer.md), [an agent at a mirror](bugs/mirror-takes-agent-back.md),
and [a pointer with an old `Age`](bugs/aged-pointer-is-believed.md). There were two forms of the rule "never go back": the agent's, on disk for each URL, and the reader's, in memory.

**The rule.** The serial belongs to the output. `repo.Reader` has one hook, `Admit`, and `resolve.PointerOrder` stands behind it for both `get` and `agent`.

**What a run does with an older pointer.** An agent goes by the later one, and is `postponed`. A `get` that has been served nothing better exits with 1.
It could have kept its copy and exited with 0, but at another repository's URL that would be a wrong answer.

**Telling a mirror from another repository.** We looked for a sound test, so that a move to another repository would need no flag.

- An ID in the pointer would change the repository's format, and e4c7020e refuses to write to a pointer with a field that it does not know.
- The epoch is drawn anew by each `--forget`, so a mirror that is one night behind may share no epoch with the origin.
- The later list of releases names every earlier release, but a node does not read it, and the origin may be down.

So an older serial is refused at any URL. **The cost** is `--allow old-pointer`, once, for an output that moves to a repository whose pointer was last moved earlier.
A server that refuses the query now needs `--trust-cache`, since it looks just like a vault that is down behind a cache.
An output that e4c7020e's `get` made has no serial on record, so its first run after the upgrade has no guard but the query and `Age`.
