package store

import (
	"context"
	"io/fs"

	"mete/internal/disk"
)

// A Policy is the operator's say in what happens at the output.
type Policy struct {
	// Force replaces an output that holds what mete did not put there, which is set aside.
	Force bool
	// DeleteForeign deletes all that would be set aside from a copy that mete made, short of a mount.
	DeleteForeign bool
	// AllowEmpty lets a dataset with no files replace a copy that has some.
	AllowEmpty bool
	// Like, if not empty, is the copy that a new one follows, and in which the operator may have changed permissions.
	// Otherwise that is the one which it replaces.
	Like string
	// Overrides, if not nil, is used in place of the overrides file in the output's own state folder.
	Overrides *Overrides
	// Lender, if set, is a finished copy, as Locate names it, whose files this store reads where they stand. Such a store
	// has no output. It keeps on its stage any file that it must write, and Publish moves nothing.
	Lender string
	// TopMode has the permissions of the source's top folder, or of a single file whose entry has none, or else 0.
	TopMode fs.FileMode
	// Modes has, by name, those of files and folders for which the dataset has none.
	Modes map[string]fs.FileMode
	// LateModes, if not nil, asks the vault for modes that are newer than those, just before they are applied; see source.CurrentModes.
	// known says that the vault states modes.
	LateModes func(ctx context.Context, known bool) (map[string]fs.FileMode, error)
	// Holes has, by name, the spans of files that are said to hold only zeros, in order; see holes.go.
	Holes map[string][]disk.Span
	// Handover, if not nil, is from a store that this process has just closed at this output.
	Handover *Handover
	// SetAside, if not nil, is told where things were put that mete would not
	// remove, and their names below that. It must not call the store.
	SetAside func(path string, names []string)
}
