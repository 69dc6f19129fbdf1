package state

const (
	Spared Name = "spared"     // marks an archived job that the next publish does not supersede
	Shown  Name = "note-shown" // the versions that current has led to
	Owner  Name = "note-owner" // the folder of the agent that made a version
	Hooked Name = "note-hook"  // the version in which the hook was last started
)
