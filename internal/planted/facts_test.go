package planted

// inFacts are bugs that drop a fact, drop a retraction, or overrate a fact.
var inFacts = []mutant{
	{"the facts of a quorum dropped", "depot/witness.go", "\t\treturn facts.Voted\n", "\t\treturn 0\n",
		"replica.TestAQuorumAndAnOwnReadEachLeaveAFact", "a quorum has left no fact"},
	{"the facts of own reads dropped", "depot/witness.go", "(reads []facts.Fact) {\n\tw := &d.witness\n\tif w.log == nil {", "(reads []facts.Fact) {\n\tw := &d.witness\n\tif true {",
		"replica.TestAQuorumAndAnOwnReadEachLeaveAFact", "an own read has left no fact"},
	{"facts that are not synced with the journal", "depot/witness.go", "\td.SyncFirst(d.syncFacts)\n", "",
		"replica.TestSavedPiecesOutlastAJobThatHadNotSettledThem", "saved bytes"},
	{"facts that do not follow their bytes", "replica/candidates.go", "\treturn b.record(more...)\n", "\treturn nil\n",
		"replica.TestOwnReadsAreKnownInPiecesThatAreCutAnew", "a stricter job takes"},

	{"a refutation dropped by the core", "protocol/verify/testimony.go", "\ts.takeBack(step.Retract{What: step.Refuted})\n", "",
		"replica.TestWhatVotesSettledIsNotBelievedOnceTooManyHaveLied", "where this peer had read 100"},
	{"a failed checksum that retracts nothing", "pipeline/sumnotes.go", "\t\tkept.RetractFile(why, file)\n", "\t\t_ = why\n",
		"node.TestAFileThatFailsItsHashIsOnRecordForLaterJobs", "the log has"},
	{"a retraction that is written once", "facts/log.go", "if err = l.write(1, frames); !urgent", "if err = l.write(1, nil); !urgent",
		"facts.TestNoDamageToOneFileOfTheLogLosesARecord", "a fact is lost"},
	{"a retraction that does not follow its facts", "replica/places.go", "\t\t\t\th.log.Retract(r)\n", "",
		"replica.TestARetractionFollowsItsFactsToAnotherOutput", "is settled"},
	{"a journal resumed after its refutation", "depot/judged.go", "refuted = max(refuted, r.At)", "refuted = -1",
		"replica.TestWhatVotesSettledIsNotBelievedOnceTooManyHaveLied", "where this peer had read 100"},

	{"one peer's word taken for a quorum", "depot/witness.go", "\t\treturn facts.Told\n", "\t\treturn facts.Voted\n",
		"replica.TestWhatIsInherited", "room_for_a_first_liar"},
	{"a quorum believed against more liars", "facts/judge.go", " && why.Liars >= declared.Liars", "",
		"replica.TestAChainOfRunsBuysNoOwnReadAgainAndInheritsNoForgery", "forgery"},
	{"another member's read suffices", "facts/judge.go", "return !Signs(j.job) || j.isOwnVote(why)", "return true",
		"facts.TestWhatEachKindOfEvidenceIsWorth", "another member's read: the verdict is"},
	{"another member's read cast as a vote", "facts/judge.go", "return j.isSelf(why.Reader) && (why.ExactReads", "return (why.ExactReads",
		"facts.TestWhatEachKindOfEvidenceIsWorth", "another member's read: the verdict is"},
	{"bytes believed that no fact names", "replica/span.go", "v.named[key] = f.Names(v.data[f.Off-v.from:][:f.Len])", "v.named[key] = true",
		"replica.TestRotIsNotInherited", "wrong root"},
	{"a forgeable root that proves a hash", "facts/judge.go", " || Doubts(j.job, f.Why) {\n\t\t\tcontinue", " {\n\t\t\tcontinue",
		"facts.TestWhatEachKindOfEvidenceIsWorth", "a hash by a forgeable root"},
}
