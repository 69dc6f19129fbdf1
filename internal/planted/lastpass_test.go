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
	{"a pass that gives up keeps its checks", "readback/age.go", "if c.served {", "if true {",
		"readback.TestRotWhileTheDownloadStallsIsFound", "were found wrong"},
	{"a pass rests while the download stalls", "readback/follow.go", "return c.History.Fresh > 0 || c.looking > 0 ||", "if c.keptIn = c.passes; true {\nc.rested = 0\nreturn true\n}\nreturn",
		"readback.TestRotWhileTheDownloadStallsIsFound", "were found wrong"},
	{"a write keeps a remembered check", "readback/marks.go", "ok || !inPlace || from.twin == nil", "ok || from.twin == nil",
		"readback.TestALaterNightReadsOnlyWhatNoYoungCheckCovers", "were found wrong"},
	{"the twin may be written to", "readback/marks.go", "ok && !from.twin.wires.Tripped(w.wire, c.Disk.Path(file), true)", "ok",
		"readback.TestALaterNightReadsOnlyWhatNoYoungCheckCovers", "were found wrong"},
	{"a write during the move keeps a remembered check", "readback/wires.go", "published && !c.marksStand(u)", "false",
		"readback.TestALaterNightReadsOnlyWhatNoYoungCheckCovers", "were found wrong"},
	{"a neighbour's edge goes unchecked", "readback/inspect.go", "before.tail != tailBefore", "tailBefore == 0",
		"readback.TestAWriteThatDamagesTheEdgeOfACheckedNeighbourIsFound", "were found wrong"},
	{"checks outlast a repair before done", "pipeline/publish.go", "if !d.pass.succeeded {", "if false {",
		"pipeline.TestRotInOneFileWhileAnotherIsRepairedIsFound", "was published"},
}
