package planted

var inPacks = []mutant{
	{"a kept file of a pack believed unread", "depot/partial.go", "r.hash(j, kept, kept.Of(data)) == sum", "len(sum) > 0",
		"fleettest.TestAFileThatHasRottedIsNotReusedInAChangedPack", "wrong copy"},
	{"a pack judged by its first file alone", "depot/depot.go", " && !failed {", " && !failed && e.File == h.File {",
		"sim.TestNightsWithPacks", "peer"},
	{"hashed and unhashed files in one pack", "job/job.go", "\t\treturn hashed\n", "\t\treturn plain\n",
		"job.TestFilesThatNeedAQuorumShareNoPackWithOthers", "mixed"},
	{"no deltas of packs after done", "recipe/exchange/pack.go", "b == nil && p.size == len(e.piece)", "b == nil",
		"fleettest.TestAChangedPackCostsOnlyItsChangedFiles", "late peer"},
}
