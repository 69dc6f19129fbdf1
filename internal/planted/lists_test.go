package planted

// inLists are bugs in how lists of files are shared and stored.
var inLists = []mutant{
	{"a record that lacks a page", "depot/record_format.go", " || sumOfFiles(pages.files.Files()) != h.FilesSum", "",
		"depot.TestARecordIsWholeOrRefused", "both copies"},
	{"a list taken for another with its names", "dataset/compact.go", "l.files[n] == f", "l.files[n].Name == f.Name",
		"dataset.TestListsShareWhatIsEqualAndNothingElse", "lists is wrong"},
	{"a time that makes another job", "job/reuse.go", "a.EqualButTime(b)", "a == b",
		"depot.TestOtherTimesMakeTheSameJobAndReachItsRecord", "split the fleet"},
}
