# `--rule direct` reused what peers had sent

**Showed.** An operator doubted a copy and ran it again with `--rule direct`. It read 0 of 200 chunks, and said done with a
liar's bytes.

**Found by.** An outside test of 0790001.

**Cause.** Trust in a donor went by the declarations alone, and not by the rule.

**Fix.** A direct job takes only from direct ones.

**Cost.** The first direct night reads everything. A record of 0790001 that says "direct" is still believed by a direct job,
or an upgrade would read it all again; delete the copy and its state if you doubt it.

**Test.** `TestTheDirectRuleReadsWhatAnotherRuleHadSaved`, which read 0 of 401 chunks on 0790001, and one more case of
`TestWhatIsInherited`.
