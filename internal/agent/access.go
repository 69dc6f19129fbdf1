package agent

import (
	"cmp"
	"path/filepath"

	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// An operator closes a copy with chmod on the version in use, and each new version takes its access from that one.
// This file covers the cases in which it cannot: that version is gone, the next was made before the chmod,
// or the operator has rolled back to one that was.

// topAccess is that of a version's top folder, or of its single file.
type topAccess struct {
	disk.Access
	Folder bool
}

var accessNote = state.Gob[topAccess](state.TopAccess)

// noteAccess records that of the version in use, unless it is still last, and returns what is then on record.
func (s *versions) noteAccess(last topAccess) topAccess {
	top, err := filepath.EvalSymlinks(filepath.Join(s.dir, Current))
	if err != nil {
		return last
	}
	info, err := disk.OS.Stat(top)
	if err != nil {
		return last
	}
	access, err := disk.AccessOf(disk.OS, top, info)
	if noted, lost := accessNote.Read(s.locked()); lost == nil && s.rejected() != (version{}) { // a rollback opens nothing
		access = access.Intersect(noted.Succeeding(noted.Folder, info.Type.IsDir()))
	}
	if now := (topAccess{access, info.Type.IsDir()}); err == nil && now != last && accessNote.Write(s.locked(), now) == nil {
		return now
	}
	return last
}

// lostAccess returns what the version in use would have handed on to a top folder or a single file, if that version is gone.
// So it does if the one from which the operator has rolled back is gone.
func (s *versions) lostAccess(isFolder bool) (disk.Access, bool) {
	if !gone(s.path(cmp.Or(s.rejected(), s.current()))) {
		return disk.Access{}, false
	}
	noted, err := accessNote.Read(s.locked())
	return noted.Succeeding(noted.Folder, isFolder), err == nil
}

// rejectedPath returns where the version is from which the operator has rolled back, or "".
func (s *versions) rejectedPath() (path string) {
	if v := s.rejected(); v != (version{}) {
		path, _ = state.Locate(s.path(v))
	}
	return path
}

// followRollback records one as soon as it is seen, and its end if the operator has turned the link again.
func (s *versions) followRollback() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	current := s.current()
	h, _ := s.history()
	chosen, known := parseVersion(h.Chosen)
	if !known || h.Shown[0] == current.String() || gone(s.path(current)) || s.check() != nil {
		return nil
	} else if err := s.endRollback(current); err != nil {
		return err
	}
	s.note(current, chosen)
	return nil
}

// endRollback closes v wherever the version that was last shown is closed, if the operator had rolled back to that one.
func (s *versions) endRollback(v version) error {
	h, _ := s.history()
	if h.Chosen == "" || h.Shown[0] == h.Chosen || h.Shown[0] == v.String() {
		return nil
	}
	last, _ := parseVersion(h.Shown[0])
	return store.CloseLike(s.path(v), s.path(last))
}

// catchUp closes a standby wherever the version in use has been closed since the standby was made.
func (s *versions) catchUp(standby, inUse version) error {
	root, err := state.Locate(s.path(standby))
	if err != nil {
		return err
	}
	model, unlocated := state.Locate(s.path(inUse))
	return disk.WalkAll(disk.OS, root, func(fsys disk.FS, name string, info disk.Info) error {
		var want disk.Access
		var known bool
		if unlocated == nil && info.Link == "" {
			if old, exists, _ := disk.StatIn(fsys, model, name); exists && old.Type == info.Type {
				access, err := disk.AccessOf(fsys, disk.Join(model, name), old)
				want, known = access, err == nil
			}
		}
		if !known && name == "" {
			want, known = s.lostAccess(info.Type.IsDir())
		}
		if !known {
			return nil
		}
		have, err := disk.AccessOf(fsys, disk.Join(root, name), info)
		if want.Perm = have.Perm & (want.Perm | 0o700); err != nil || want == have {
			return err
		}
		return fsys.SetAccess(disk.Join(root, name), want)
	})
}
