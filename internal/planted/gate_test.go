package planted

// These let a hash stand for bytes from which the node has not computed it.
var pastTheGate = []mutant{
	{"a piece passes unread under any root", "readback/gate.go", "!synced || !own.prove(want) ||", "!synced || !own.prove(want) && false ||",
		"readback.TestAPatchOfBlocksIsCheckedWithoutReadingItsPiece", "were found wrong"},
	{"a part of the digest passes in any form", "readback/gate.go", "own.part != nil && !c.fits(index, own.part)", "false",
		"readback.TestACheckIsNotHandedOnWithAPartOfAnotherForm", "has taken the part of another"},
	{"the scrub vouches for a file that it has not read", "readback/roll.go", "!sameFiles && c.record != nil", "!sameFiles && false",
		"readback.TestALaterNightReadsOnlyWhatNoYoungCheckCovers", "needed that"},
	{"a read-ahead gives a part of other bytes", "readback/ahead.go", "digest.PartOf(int64(len(data)), 0, data)", "digest.PartOf(0, 0, nil)",
		"readback.TestAReadAheadKeepsThePartOfTheBytesThatItRead", "the part of other bytes"},
	{"a delta needs no proof", "recipe/exchange/exchange.go", "form == delta && !stays && !bytes.Equal(", "false && !bytes.Equal(",
		"recipe/exchange.TestAnOlderBaseWithTheSameRootIsNotTakenForTheSenders", "the copies differ"},
	{"a piece stays in place on the sender's word", "recipe/exchange/proof.go", "if !bytes.Equal(x.proofOf(", "if false && !bytes.Equal(x.proofOf(",
		"recipe/exchange.TestAnOlderBaseWithTheSameRootIsNotTakenForTheSenders", "the copies differ"},
	{"a recipe is passed on by its check", "recipe/exchange/cache.go", "e.root != root", "wire.CheckOf(e.root) != wire.CheckOf(root)",
		"recipe/exchange.TestARelayPassesOnNoRecipeForBytesThatItHasNotStored", "passes on the forgery"},
	{"a match outlasts a repair under the crash rule", "protocol/verify/repair.go", "f.verdict == match && s.Job.Rule == job.Crash &&", "false && s.Job.Rule == job.Crash &&",
		"protocol/verify.TestAFileThatHasMatchedIsHashedAgainAfterARepair", "the repair was not hashed"},
	{"damage is mended by its root alone", "pipeline/reuse.go", " && d.isLostPiece(p.Index, data, folder)", "",
		"pipeline.TestAPieceIsNotMendedFromACopyOfWhichOnlyTheRootIsKnown", "is mended from it: true"},
}
