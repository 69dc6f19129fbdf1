package planted

import "mete/internal/sim"

// These lie outside the core, in the code that reads the vault and writes the disk.
var outsideTheCore = []mutant{
	{"another version's parts are believed", "source/s3/parts.go", `fmt.Sprintf("%x", sha256.Sum256(hashes)) == f.Checksum.Sum()`, "len(hashes) >= sha256.Size",
		"source/s3.TestWhatAStoreSaysOfAnUploadsParts", "was misread"},
	{"parts are taken to be as large as the first", "source/s3/parts.go", "even && p.size == min(parts[0].size, left)", "true",
		"source/s3.TestWhatAStoreSaysOfAnUploadsParts", "was misread"},
	{"a chunk is called saved with half of it", "dataset/billed.go", " && !have(piece+1)", " && false",
		"dataset.TestABilledChunkCountsOnceAllItsPiecesHaveCome", "and is counted: true"},
	{"saved chunks are cut where the parts are", "dataset/billed.go", "(e.Offset+int64(at))%", "int64(at)%",
		"dataset.TestABilledChunkEndsWhereTheFilesDoesThoughAPartBeginsWithinIt", "of the part ends at"},
	{"recovered bytes believed", "depot/depot.go", "root, made := d.job.Hash(piece, data); d.Holds(", "root, made := d.SavedRoots(piece, piece+1)[piece], part; d.Holds(",
		"sim.TestDamagedDisksAreRepaired", sim.ErrWrongBytes.Error()},
	{"the count of reads forgotten", "depot/count.go", "\td.SetReads(d.booked)\n", "\td.SetReads(0)\n",
		"sim.TestRestartsDoNotPassTheCeiling", sim.ErrSavedLost.Error()},

	{"record before data", "store/sync.go",
		"\t\t\treturn s.files.sync(s.journal.File())\n",
		"\t\t\treturn errors.Join(s.journal.Append(s.encode(&b)), s.files.sync(s.journal.File()))\n",
		"sim.TestPowerLossAtAnyMoment", sim.ErrSavedLost.Error()},
	{"parts of pieces forgotten", "depot/depot.go", "\td.saveParts()\n", "",
		"sim.TestPowerLossAtAnyMoment", sim.ErrPaidTwice.Error()},

	{"evidence filed all at once", "node/report.go", "\tn.filing.Lock()\n\tdefer n.filing.Unlock()\n", "",
		"node.TestConvictionsDoNotTakeAThreadEach", "more threads"},
	{"a read that is called off keeps nothing", "depot/reading.go", "\td.savePart(r)\n\tif d.active", "\tif d.active",
		"depot.TestWhatArrivedOfAnAbandonedReadSurvives", "must read from byte 0"},
	{"a request abandoned on its way", "source/reader.go", "err != nil && !d.unanswered.Load()", "err != nil",
		"source.TestAReadThatIsCalledOffEndsWithTheVaultsAnswer", "may be on its way"},
	{"saved ahead of the vault's answer", "pipeline/sync.go", "d.chunkRanges(d.withhold(saved))", "d.chunkRanges(saved)",
		"pipeline.TestAPieceIsNotCalledSavedWhileARequestForItIsOnItsWay", "saved, want"},
	{"a request sent after it was called off", "source/reader.go", " || d.wanted.Err() != nil {", " {",
		"source.TestAReadThatIsCalledOffSendsNothingMore", "the vault got"},
	{"a read confirmed by an earlier listing", "source/backend/shared.go", "call.began > moment && ", "",
		"source/web.TestAListingConfirmsOnlyWhatArrivedBeforeIt", "overwritten was passed on"},
	{"a read confirmed by a stale copy of an answer", "source/rest/lanes.go", " && twin.is(c.status)", "",
		"source/rest.TestConfirmationsKeepTheirConnectionAndTakeNoStaleAnswer", "the answer is"},
	{"a long range over chunks that were paid for", "pipeline/vault_queue.go", " && v.depot.Unpaid(run[n].Piece)", "",
		"pipeline.TestALongRangeLeavesOutWhatHasBeenPaidFor", "by the requests"},
	{"credentials sent by a shortcut", "source/rest/shortcut.go", "[]*http.Request{req}", "[]*http.Request{direct}",
		"source.TestReadsReuseARedirectUntilItFails", "the hub's credentials"},
	{"a rotten receipt disowns the output", "store/receipt.go", "return lostReceipt(), err", "return nil, err",
		"store.TestALostReceiptSetsTheCopyAside", "mete did not put"},
}
