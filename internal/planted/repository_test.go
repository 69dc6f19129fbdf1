package planted

// These lie in the steps that keep a listed release whole.
var inTheRepository = []mutant{
	{"a kept release lent unchecked", "replica/lending.go", "err = ErrDamaged", "_ = ErrDamaged",
		"replica.TestALendingGivesNoBytesThatDifferFromItsRecord", "piece 0 gives the error <nil>"},
	{"a damaged release of a roll-out left as it is", "agent/pick.go", "return !d.damaged() && ", "return ",
		"agent.TestARolloutPassesOverAKeptReleaseOnlyIfThatHasNoKnownDamage", "passes for sound: true"},
	{"a wait that goes by the job alone", "status/answer.go", "r.Release != v.Release", "false",
		"status.TestAWaitNeedsEveryAgentOnTheSameMoveOfThePointer", "a wait says"},
	{"a plan outlives its epoch", "publish/publish.go", "if s.Epoch != p.Epoch {", "if false {",
		"publish.TestAForgetAtEveryStepOfAPublish", "lacks an object"},
	{"a forget keeps the epoch", "publish/forget.go", "s.Epoch, s.list.Catalogs = repo.NewEpoch(), nil", "s.list.Catalogs = nil",
		"publish.TestAForgetAtEveryStepOfAPublish", "lacks an object"},
	{"a forget passes over unfinished releases", "publish/forget.go", "unread := slices.DeleteFunc(slices.Concat(s.list.Releases, s.list.Unfinished)", "unread := slices.DeleteFunc(slices.Clone(s.list.Releases)",
		"publish.TestAForgetAtEveryStepOfAPublish", "lacks an object"},
	{"a withdrawn release is listed", "publish/publish.go", "case at < 0 && !guarded:", "case false:",
		"publish.TestAForgetAtEveryStepOfAPublish", "lacks an object"},
	{"a folder's writer leaves its rival's staged file", "repo/storage/folder.go", "err = f.fsys.Remove(staged(rival))", "_ = rival",
		"publish.TestAFoldersSwapLosesNoWrite", "the writers' successes"},
	{"the pointer is written before its objects' names are durable", "repo/storage/folder.go", "\tf.syncLater(path.Dir(temp))\n", "",
		"publish.TestKillsAndPowerCutsAtEveryStepInAFolder", "faults_test.go"},
}
