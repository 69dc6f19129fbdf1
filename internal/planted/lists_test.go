package planted

// inLists are bugs in how lists of files are stored.
var inLists = []mutant{
	{"a record that lacks a page", "depot/record_format.go", "h.Files, err = pages.decode(h.FilesSum)", "h.Files, _ = pages.decode(h.FilesSum)",
		"depot.TestARecordIsWholeOrRefused", "both copies"},
	{"a list taken for another with its names", "depot/record_format.go", " && dataset.QuickSum(files) == sum {", " {",
		"depot.TestARecordSharesAListOnlyIfThatIsEqual", "another list"},
	{"a time that makes another job", "job/reuse.go", "a.EqualButTime(b)", "a == b",
		"depot.TestOtherTimesMakeTheSameJobAndReachItsRecord", "split the fleet"},
}
