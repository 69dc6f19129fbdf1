# The vault can serve a repeated request after its chunks are saved

**Showed.** mete closes a request that is far slower than the others, and makes it again. A busy vault may get round to the first request after the second has been answered and saved, and bills both.

**Found by** the audit; see [paying twice](../paying-twice.md#what-is-left).

**Cause.** A closed request cannot be recalled, and nothing says when the vault has finished with it.

**Fix.** None. The repeat is within [the ceiling](repeats-pass-small-ceiling.md), and [`cost` counts it](cost-omits-dropped-answers.md). One mend was weighed and not built: keep the first request open, and hold back `saved` and `done` until it has ended.
That would not lower the bill. It would add up to two seconds to each sync that repeats a silent request, and keep a connection that a server with a limit on connections needs for the repeat.
And two seconds would only move the case. A request that is lost looks like one that the vault will serve later, so a node must either wait for it without end, or risk that.

**Test.** `TestARepeatedRequestIsNotServedAfterItsChunksAreSaved`, which is expected to fail.
