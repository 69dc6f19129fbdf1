package planted

// inLists are bugs in how lists of files are shared and stored.
var inLists = []mutant{
	{"a record that lacks a page", "depot/record_format.go", "h.Files, err = pages.decode(h.FilesSum)", "h.Files, _ = pages.decode(h.FilesSum)",
		"depot.TestARecordIsWholeOrRefused", "both copies"},
	{"a list taken for another with its names", "depot/record_format.go", " && dataset.QuickSum(files) == sum {", " {",
		"depot.TestARecordSharesAListOnlyIfThatIsEqual", "another list"},
	{"a time that makes another job", "job/reuse.go", "a.EqualButTime(b)", "a == b",
		"depot.TestOtherTimesMakeTheSameJobAndReachItsRecord", "split the fleet"},

	{"a listing that began before the question", "listshare/batch.go", "\tif l.next == b {\n\t\tl.next = nil\n\t}\n\towner,", "\towner,",
		"fleettest.TestAGetThatBeginsAfterAChangeIsNotGivenAListingThatBeganBefore", "p"},
	{"a listing on the word of as many as may lie", "listshare/listers.go", "d.MostLiars(len(peer.Roster.Peers)) + 1;", "d.MostLiars(len(peer.Roster.Peers));",
		"fleettest.TestAFewNodesListForTheFleet", "not by 3 nodes"},
	{"listers that disagree", "listshare/ask.go", " && other.heard != c.heard })", " && other.heard != other.heard })",
		"listshare.TestALiarCostsOnlyTime", "wrong listing"},
	{"a body that is not the one agreed on", "listshare/ask.go", "if err == nil && b.digest != named.Digest {", "if false {",
		"listshare.TestALiarCostsOnlyTime", "wrong listing"},
	{"a listing of another source", "listshare/batch.go", "l.offered == nil || l.offered.key != key || ", "l.offered == nil || ",
		"listshare.TestANodeListsForItselfWhereItSeesAnotherTree", "wrong listing"},
	{"a listing taken with no look at the marker", "listshare/check.go", "return served.SameByETag(newest), err", "return served.Name != \"\", err",
		"listshare.TestANodeListsForItselfWhereItSeesAnotherTree", "wrong listing"},
	{"a listing older than the last", "listshare/check.go", "ModTime < known.Newest {", "ModTime < 0 {",
		"listshare.TestANodeListsForItselfWhereItSeesAnotherTree", "wrong listing"},
	{"a contradicted listing taken again", "listshare/check.go", "b.digest == known.Disowned {", "false {",
		"listshare.TestANodeListsForItselfWhereItSeesAnotherTree", "wrong listing"},
	{"a file dropped on another node's word", "resolve/dropped.go", "if l.disown == nil || len(dropped()) == 0 {", "if true {",
		"fleettest.TestAFileThatANodeIsStillServedDoesNotLeaveOnAnothersWord", "wrong copy"},
	{"listings for a liar without end", "listshare/batch.go", "l.credit = max(l.credit-1, 0)", "",
		"listshare.TestALiarCannotHaveTheTreeListedWithoutEnd", "had it list"},
}
