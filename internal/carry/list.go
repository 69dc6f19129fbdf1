package carry

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"mete/internal/disk"
	"mete/internal/selection"
	"mete/internal/state"
)

// List returns the files and links that match local, at or below some names of a version. It enters no mount.
// What this user may not open is not local, and is reported to skipped.
func List(fsys disk.FS, version string, tops []string, local *selection.Selection, skipped func(path string, err error)) (names []string, err error) {
	for queue := slices.Clone(tops); len(queue) > 0; queue = queue[1:] {
		name := queue[0]
		var below []string
		info, err := fsys.Stat(version + name)
		switch {
		case err != nil || info.Mount:
		case info.Type.IsDir():
			below, err = fsys.ReadDir(version + name)
		case (info.Type == 0 || info.Type == fs.ModeSymlink) && local.Has(strings.TrimPrefix(name, "/")):
			names = append(names, name)
		}
		if errors.Is(err, fs.ErrPermission) {
			skipped(version+name, err)
		} else if err != nil && !disk.Missing(err) { // a job may remove its files at any time
			return nil, err
		}
		for _, entry := range below {
			queue = append(queue, name+"/"+entry)
		}
	}
	return names, nil
}

// These say what a version may hold beside its release: the globs of --local, and the names that the hook has left.
var globsNote, hookedNote = state.Gob[[]string]("note-local-globs"), state.Gob[[]string]("note-local-hooked")

// NoteGlobs records which files of a version are local. local may be nil.
func NoteGlobs(version string, local *selection.Selection) error {
	return keepNote(globsNote, version, local.Included())
}

// NoteHooked records the files and folders that the hook has left in a version, as a Trip names them.
func NoteHooked(version string, names []string) error { return keepNote(hookedNote, version, names) }

func keepNote(note state.File[[]string], version string, lines []string) error {
	if noted, err := note.ReadIfAny(version); err == nil && slices.Equal(noted, lines) {
		return nil
	} else if len(lines) == 0 {
		return note.Remove(version)
	}
	return note.Write(version, lines)
}

// Own returns the test of whether a name in a version, such as "a/index", is on record as one of the node's own files.
func Own(version string) (func(name string) bool, error) {
	globs, err1 := globsNote.ReadIfAny(version)
	hooked, err2 := hookedNote.ReadIfAny(version)
	local, err3 := selection.New(globs, nil, nil)
	slices.Sort(hooked)
	return func(name string) bool {
		for above := name; above != ""; above = disk.Parent(above) {
			if _, found := slices.BinarySearch(hooked, "/"+above); found {
				return true
			}
		}
		return local != nil && local.Has(name)
	}, cmp.Or(err1, err2, err3)
}
