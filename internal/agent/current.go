package agent

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file moves Current, and records each move.
//
// The agent writes down where it will point the link before it does so. A link that leads anywhere else has been
// moved by somebody else, and is pinned: the agent leaves it alone until other content comes.
// The exception is a link that has come from a backup together with a record that never knew of it.

// A choice is a version that the agent has decided to show.
type choice struct {
	Version string
	Content contentID
	Move    int64 // the LastOrder of the pointer that gave it, if any
	Reads   int64 // the chunks that its sync took from the vault
}

func (c choice) version() version { return versionNamed(c.Version) }

// A record says where the agent has pointed Current.
type record struct {
	Chosen choice // the latest choice. If Current leads elsewhere, the operator has rejected this one
	Next   choice // is set only while the link is being replaced
	Last   string // the version that Current led to when the agent last looked, whoever put it there
}

const currentName state.Name = "note-current"

var currentNote = state.Gob[record](currentName)

// A use is kept with each version that Current has led to.
type use struct {
	Turn int // counts the moves of Current, so the version that was shown last has the highest
	Came time.Time
	Left time.Time // zero until Current has left the version
}

var useNote = state.Gob[use]("note-use")

// record reads the record from the disk each time, since a restored backup replaces it together with the link.
func (s *versions) record() (record, error) {
	r, err := currentNote.Read(s.locked())
	if last := s.recorded.Load(); disk.Missing(err) || s.unsaved.Load() {
		r, err = *cmp.Or(last, &r), nil
	}
	if s.leadsTo(r.Next.version()) {
		r.Chosen = r.Next
	}
	r.Next = choice{}
	return r, err
}

// write replaces the record. If that fails, only this process knows the record until a later write succeeds.
// The stale one is removed if it can be, since it would pin the link after a restart.
func (s *versions) write(r record) error {
	s.recorded.Store(&r)
	err := currentNote.Write(s.locked(), r)
	if s.unsaved.Store(err != nil); err != nil && currentNote.Remove(s.locked()) != nil {
		return err
	}
	return nil
}

// chosen is the version that the agent last meant Current to lead to, or the zero version.
func (s *versions) chosen() version {
	r, _ := s.record()
	return r.Chosen.version()
}

// lastShown is where Current led when the agent last looked, or the zero version.
func (s *versions) lastShown() version {
	r, _ := s.record()
	return versionNamed(r.Last)
}

func (s *versions) link() string { return filepath.Join(s.dir, Current) }

// current is the version in use, or the zero version.
func (s *versions) current() version {
	target, _ := os.Readlink(s.link())
	if target = filepath.Clean(target); filepath.Base(filepath.Dir(target)) == releasesDir {
		return s.folderOf(filepath.Base(target))
	}
	return versionNamed(filepath.Base(target))
}

// inUse is the version that Current leads to, or would if it had not been removed. It is zero if Current leads to no version.
func (s *versions) inUse() version {
	if gone(s.link()) {
		return s.chosen()
	} else if v := s.current(); s.leadsTo(v) {
		return v
	}
	return version{}
}

// away reports whether the folder is not where it was, so that nothing may be concluded from what it lacks.
func (s *versions) away() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.check() != nil
}

// leadsTo reports whether Current leads to the folder of v itself, and not to a copy that has the same name.
func (s *versions) leadsTo(v version) bool {
	return v != (version{}) && realPath(s.link(), maxLinks) == realPath(s.path(v), maxLinks)
}

// pinned reports whether somebody else has moved Current.
func (s *versions) pinned(r record) bool {
	return r.Chosen.Version != "" && !gone(s.link()) && !s.leadsTo(r.Chosen.version())
}

// rejected is the chosen version if Current is pinned elsewhere, and otherwise the zero version.
func (s *versions) rejected() version {
	if r, _ := s.record(); s.pinned(r) {
		return r.Chosen.version()
	}
	return version{}
}

// staysPinned reports whether Current is pinned, and a choice is the very one that the operator has turned away from.
func (s *versions) staysPinned(r record, c choice) bool {
	return s.pinned(r) && !r.Chosen.Content.differs(c.Content) && r.Chosen.Move == c.Move
}

func (s *versions) whyPinned(chosen version) string {
	return fmt.Sprintf("%s has been moved by hand, and does not lead to the latest version, %s; it stays until the next release, or until you remove it", s.link(), s.nameOf(chosen))
}

// checkCurrent refuses to replace anything but a link to a version, or any link where the agent has had its own.
func (s *versions) checkCurrent() error {
	if info, err := os.Lstat(s.link()); err == nil && s.current() == (version{}) && (info.Mode().Type() != os.ModeSymlink || !s.hasHadLink()) {
		return fmt.Errorf("won't replace %s, because mete did not put it there; move it away, or choose another --out", s.link())
	}
	return nil
}

// follow takes note of a move of Current that somebody else has made, or that a kill kept the agent from noting.
func (s *versions) follow() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.followLocked()
	return err
}

func (s *versions) followLocked() (record, error) {
	r, err := s.record()
	if err == nil && s.unsaved.Load() && s.check() == nil {
		s.write(r)
	}
	s.restoreName(r)
	current := s.current()
	if err != nil || current.String() == r.Last || gone(s.path(current)) || s.check() != nil {
		return r, err
	} else if err := s.closeAsLast(current); err != nil {
		return r, err
	}
	if restored(s.inFolder(Current)) && restored(currentName.In(state.Dir(s.pin.Name))) && s.leadsTo(current) { // a backup has read one before a switch and one after
		r.Chosen = choice{Version: current.String()}
	}
	return s.noteMove(r, current), nil
}

// restored reports whether a file or link is known to be a copy that has kept its original's time, as from a backup.
func restored(path string) bool {
	info, err := disk.OS.Stat(path)
	return err == nil && info.Born > info.Modified
}

// noteMove records that Current has come to v. A note that cannot be written only makes pruning less exact.
func (s *versions) noteMove(r record, v version) record {
	all, _ := s.list()
	turn := 0
	for other, u := range s.uses(all) {
		if turn = max(turn, u.Turn); other != v && u.Left.IsZero() {
			_ = useNote.Write(s.path(other), use{u.Turn, u.Came, time.Now()})
		}
	}
	_ = useNote.Write(s.path(v), use{Turn: turn + 1, Came: time.Now()})
	s.appendHistory(v, r.Chosen)
	r.Last = v.String()
	s.write(r)
	return r
}

// uses returns the use of each version that Current has led to.
func (s *versions) uses(all []version) map[version]use {
	uses := map[version]use{}
	for _, v := range all {
		if u, err := useNote.Read(s.path(v)); err == nil {
			uses[v] = u
		}
	}
	return uses
}

// byLastUse sorts versions, which come newest first, by when Current last led to them. Those that it never led to come last.
func byLastUse(all []version, uses map[version]use) []version {
	return slices.SortedStableFunc(slices.Values(all), func(a, b version) int { return uses[b].Turn - uses[a].Turn })
}

// errPinned says that a version has been chosen, but that Current stays where somebody else has pointed it.
var errPinned = errors.New(Current + " is pinned")

// show points Current at a version, atomically and durably, or returns errPinned.
func (s *versions) show(c choice) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.showLocked(c)
}

func (s *versions) showLocked(c choice) error {
	if err := s.checkCurrent(); err != nil {
		return err
	}
	r, err := s.followLocked()
	if err != nil {
		return err
	} else if s.staysPinned(r, c) {
		r.Chosen = c
		s.write(r)
		return errPinned
	}
	v := c.version()
	r.Next = c
	err = s.closeAround(v, func() error {
		if err := s.write(r); err != nil {
			return err
		} else if err := s.offer(v, true); err != nil {
			return err
		}
		return s.replaceLink(Current, s.publicName(v))
	})
	if err != nil {
		return err
	}
	if r.Chosen, r.Next = c, (choice{}); r.Last != c.Version {
		s.noteMove(r, v)
	} else {
		s.write(r)
	}
	return nil
}

// substitute has Current lead to v, which a repair has left, if the version in use is of the same release. It leaves any pin as it is.
func (s *versions) substitute(v version) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, err := s.record()
	damaged := s.inUse()
	if err != nil || s.leadsTo(v) || s.nameOf(damaged) != s.nameOf(v) {
		return err
	} else if c := r.Chosen; c.version() == damaged {
		c.Version = v.String()
		return s.showLocked(c)
	} else if err := s.closeAsLast(v); err != nil {
		return err
	} else if err := s.offer(v, true); err != nil {
		return err
	}
	return s.replaceLink(Current, s.publicName(v))
}

// inFolder returns the path of a name in the folder where the versions were made, though a link to that may have been turned this moment.
func (s *versions) inFolder(name string) string { return filepath.Join(filepath.Dir(s.pin.Name), name) }

// replaceLink makes or replaces a link in the agent's folder, atomically and durably.
func (s *versions) replaceLink(name, target string) error {
	link, next := s.inFolder(name), s.inFolder(nextLink)
	fenced := state.Fenced(s.pin.Name)
	_ = fenced.Remove(next) // a kill may have left one
	if err := fenced.Symlink(target, next); err != nil {
		return err
	}
	if err := fenced.Rename(next, link); err != nil {
		return err
	}
	return disk.OS.SyncDir(filepath.Dir(link))
}
