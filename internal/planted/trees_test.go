package planted

// These lie in how the store handles many files, and their times.
var inTrees = []mutant{
	{"a late time is not checked again", "store/times.go", "\t\tt.noteRetimed(file)\n", "",
		"store.TestALateTimeHidesNoWrite", "is not checked again"},
	{"a file with another time is linked", "store/sharing.go", "return hasTime(info, f) || info.Links", "return true || info.Links",
		"store.TestANewTimeNeverReachesAnOlderVersion", "not the source's"},
	{"a new time hides a user's edit", "store/times.go", "e.Modified = now.Modified; e.Changed == info.Changed {", "e.Modified = now.Modified; true {",
		"store.TestAFinishedCopyFollowsTheSourcesTimesButKeepsTheUsers", "files in doubt"},
	{"the files of a pack are not synced", "store/pack.go", "\t\tt.changed(e.File)\n\t}\n\treturn nil", "\t}\n\treturn nil",
		"store.TestASavedPackSurvivesAPowerCut", "fetched again"},
	{"a file is taken for the one that it replaces", "store/grants.go", "markOf(info) == mark && ", "",
		"store.TestALinkedFileTakesTheAccessOfOneThatHasReplacedItSince", "mode"},
	{"a kept folder outlasts its move", "disk/os.go", "func (o osFS) Move(from, to string) error {\n\tdefer o.kept.forget()\n", "func (o osFS) Move(from, to string) error {\n",
		"disk.TestKeptFoldersFollowNoLinkAndNoMove", "moved away"},
}
