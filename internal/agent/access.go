package agent

import (
	"path/filepath"

	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// An operator closes a copy with chmod on the version in use. So whenever Current moves, and whoever
// moves it, the version that it comes to is closed wherever the last one was.

// accessNote stands in for the version that was last shown, if that is deleted.
var accessNote = state.Gob[store.Allowed](state.TopAccess)

// noteAccess brings that up to date, unless the version's top is still as last seen, and returns how it is now.
func (s *versions) noteAccess(seen disk.Info) disk.Info {
	s.mu.Lock()
	defer s.mu.Unlock()
	top, _ := state.Locate(s.path(s.lastShown()))
	info, err := disk.OS.Stat(top)
	if err != nil || info == seen {
		return seen
	}
	allowed, known := store.AllowedAtTop(top)
	if noted, _ := accessNote.Read(s.locked()); noted.Chmodded == info.ID && noted.Changed >= info.Born {
		allowed.Chmodded = info.ID
	}
	if !known || accessNote.Write(s.locked(), allowed) != nil {
		return seen
	}
	return info
}

// lostAccess returns what the version in use would have handed on to a top folder or a single file, if that version is gone.
func (s *versions) lostAccess(isFolder bool) (disk.Access, bool) {
	noted, err := accessNote.Read(s.locked())
	return noted.Succeeding(noted.Folder, isFolder), err == nil && gone(s.path(s.current()))
}

// closeAsLast closes v wherever the operator has closed the version that was last shown.
func (s *versions) closeAsLast(v version) error {
	last := s.lastShown()
	if last == v || last == (version{}) {
		return nil
	}
	folder, _ := disk.OS.Stat(s.pin.Target)
	link, _ := disk.OS.Stat(filepath.Join(filepath.Dir(s.pin.Name), Current))
	like := store.Closing{Models: []string{s.path(last)}, Pruned: min(folder.Modified, link.Modified-1)}
	top, _ := disk.OS.Stat(filepath.Join(s.pin.Target, last.String()))
	like.Shut = s.current() == v && top.Changed > link.Changed && top.Changed != top.Modified
	if chosen := s.chosen(); chosen != last && chosen != v && chosen != (version{}) { // for the names that the last one lacks
		like.Models = append(like.Models, s.path(chosen))
	}
	if noted, err := accessNote.Read(s.locked()); err == nil {
		like.Top = &noted
	}
	return like.Apply(s.path(v))
}

// closeAsElsewhere closes v like any folder that Current leads to and that is no version, such as a backup.
func (s *versions) closeAsElsewhere(v version) error {
	elsewhere, err := filepath.EvalSymlinks(filepath.Join(s.dir, Current))
	if err != nil || sameFolder(elsewhere, s.path(s.current())) {
		return nil
	}
	return store.Closing{Models: []string{elsewhere}, Foreign: true}.Apply(s.path(v))
}
