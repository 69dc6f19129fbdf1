package planted

// These lie in direct I/O and in the last pass.
var inTheDiskPath = []mutant{
	{"a direct write does not read its first block", "store/direct.go", "if start < w.from {", "if false {",
		"store.TestAPowerCutInADirectWriteSparesItsSavedNeighbours", "was lost"},
	{"a direct write mixes used and fresh blocks", "store/edges.go", "shared.first && (used.first || taken(r.head()))", "false",
		"store.TestPiecesThatShareBlocksAreWrittenDirectlyAllAtOnce", "ext4 locks the file"},
	{"a slot outlives its piece's version", "store/slots.go", "s.holds == want", "s.holds.piece == want.piece",
		"store.TestAPieceIsServedFromItsSlotUntilItChangesOrIsDoubted", "is not served from memory"},
	{"a piece is checked before its sync", "store/sync.go", "return p.synced || p.held && p.version == 0", "return p.held",
		"readback.TestNothingIsCheckedBeforeItsSync", "are left to read"},
	{"the page cache goes unchecked", "store/cached.go", "if s.cache.absent {", "if true {",
		"node.TestADiskThatKeepsLosingAPieceEndsTheRun", "the copy was published"},
	{"a check never lapses", "readback/age.go", "if c.served {", "if true {",
		"readback.TestRotWhileTheDownloadStallsIsFound", "were found wrong"},
	{"a check lasts a pass too long", "readback/age.go", "max(agePasses*c.speed", "max((agePasses+1)*c.speed",
		"readback.TestOnlyTheChecksThatHaveLapsedAreRepeated", "were found wrong"},
	{"a write keeps a remembered check", "readback/inherit.go", "was.inPlace && u.watchedFromStart", "u.watchedFromStart",
		"readback.TestALaterNightReadsOnlyWhatNoYoungCheckCovers", "were found wrong"},
	{"the idle twin may be written to", "readback/twin.go", "tripwire.StampFrom(info) != f.stamp {", "info.ID == 0 {",
		"readback.TestALaterNightReadsOnlyWhatNoYoungCheckCovers", "were found wrong"},
	{"a neighbour's edge goes unchecked", "readback/inspect.go", "before.tail != tailBefore", "tailBefore == 0",
		"readback.TestAWriteThatDamagesTheEdgeOfACheckedNeighbourIsFound", "were found wrong"},
	{"checks outlast a repair before done", "pipeline/publish.go", "if !d.pass.succeeded {", "if false {",
		"pipeline.TestRotInOneFileWhileAnotherIsRepairedIsFound", "was published"},
}
