package planted

var inPacks = []mutant{
	{"a piece that rests on a claim called saved unread", "depot/inplace_extents.go", "\td.assume(e.Held)\n\treturn d.build(", "\treturn d.build(",
		"depot.TestAPieceThatRestsOnAClaimIsSavedOnlyOnceItHasBeenRead", "calls [0] saved"},
	{"a claim that outlasts a forgery", "depot/inplace_extents.go", "root != roots[nth] {", "root != roots[nth] && false {",
		"depot.TestAClaimIsWithdrawnOnceItsBytesMayBeGone", "the claim stands"},
	{"a twin that regains its name in a power cut", "store/twin.go", "t.relisted(filepath.Dir(twin))", "_ = filepath.Dir(twin)",
		"store.TestAPowerCutAtEveryStepOfATwinLosesNothing", "the twin's"},
	{"a kept file of a pack believed unread", "depot/partial.go", "r.hash(j, kept, kept.Of(data)) == sum", "len(sum) > 0",
		"depot.TestAKeptFileOfAPackCountsOnlyIfItStillHasItsRoot", "pass for intact"},
	{"a pack judged by its first file alone", "depot/depot.go", " && !failed {", " && !failed && e.File == h.File {",
		"depot.TestAPackFailsByAnyOfItsFiles", "the verdict on goodbad!"},
	{"hashed and unhashed files in one pack", "job/job.go", "\t\treturn hashed\n", "\t\treturn plain\n",
		"job.TestFilesThatNeedAQuorumShareNoPackWithOthers", "mixed"},
	{"no deltas of packs after done", "recipe/exchange/pack.go", "b == nil && p.size == len(e.piece)", "b == nil",
		"recipe/exchange.TestADeltaOfAPackLeavesOutItsUnchangedFilesThoughTheBasesHaveGone", "the delta has 0 bytes"},
}
