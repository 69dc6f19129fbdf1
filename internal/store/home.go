package store

import (
	"mete/internal/disk"
	"mete/internal/state"
)

// A home is an output, the state folder beside it, and the policy for replacing the output.
type home struct {
	fs  disk.FS
	out string
	dir string

	claimed bool // see state.Folder.Claimed
	policy  Policy
	// reserved means that mete chose the output's name, as for an agent's version, so no slip can have led to it.
	reserved bool
}

func newHome(fsys disk.FS, out string) (home, error) {
	folder, err := state.FolderOf(fsys, out)
	return homeIn(folder), err
}

func homeIn(folder state.Folder) home {
	return home{fs: folder.FS, out: folder.Out, dir: folder.Dir, claimed: folder.Claimed()}
}

func (h home) folder() state.Folder { return state.Folder{FS: h.fs, Out: h.out, Dir: h.dir} }

func (h home) path(name state.Name) string { return name.In(h.dir) }
