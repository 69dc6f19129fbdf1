package planted

// These lie in a seal's history, and in the pieces that are built from it.
var inChanges = []mutant{
	{"a patched listing goes unchecked", "seal/history.go", "!bytes.Equal(sum.Sum(nil), t.index.Unzipped)", "bytes.Equal(sum.Sum(nil), nil)",
		"seal.TestAPatchThatGivesAnotherListingIsNotBelieved", "the patch was believed"},
	{"a wrong draft is not read again", "depot/drafts.go", "r != nil && len(r.drafted) > 0", "r != nil && false",
		"depot.TestAKillKeepsTheGapsOfADraftAndNoneOfItsGuesses", "would read [] again"},
	{"data is taken for the part of a draft", "depot/part.go", "if bytes.HasPrefix(data, []byte(runsMark)) {", "if false {",
		"depot.TestAKillKeepsTheGapsOfADraftAndNoneOfItsGuesses", "the gaps are"},
	{"a wrong run makes a piece lost", "protocol/verify/disk.go", "s.lost.Put(i, !s.sought.Has(i))", "s.lost.Add(i)",
		"protocol/verify.TestAPieceThatAnOlderCopyTurnsOutToLackIsNotLost", "counts as lost"},
	{"a missed night's runs are not followed", "seal/history.go", "m = all.Through(m)", "m = all",
		"seal.TestAHistoryLeadsFromEachEarlierSealThatItKeeps", "is wrong"},
	{"a hole hides a piece's bytes", "store/holes.go", " || !disk.AllZeros(data) {", " {",
		"store.TestHolesTakeNoRoomAndHideNoBytes", "the file is wrong"},
	{"a hole keeps the bytes that were there", "store/holes.go", "disk.Span{From: at.Offset, To: at.Offset + int64(at.Size)}", "disk.Span{From: at.Offset, To: at.Offset + 1}",
		"store.TestHolesTakeNoRoomAndHideNoBytes", "the file is wrong"},
}
