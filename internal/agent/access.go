package agent

import (
	"cmp"
	"context"
	"path/filepath"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// All of an agent's versions follow one overrides file, which lies in the agent's own state folder. A chmod of the
// version in use becomes a line there, and so holds for whatever version Current comes to, whoever moves it.

// An accessKeeper is that file, with what the agent remembers of watching it.
type accessKeeper struct {
	mu        sync.Mutex
	overrides *store.Overrides // nil until the records of an earlier release have been converted
}

const (
	// The agent looks at the top of the version in use and at the overrides every few seconds. It looks at every file when either
	// has changed, when it stops, and otherwise after a pause: leastPause, or pauseFactor times as long as the last look took.
	leastPause  = time.Minute
	pauseFactor = 200

	// Under --seal nothing that the agent watches shows a file's mode. So it asks for the modes as a routine, and sooner after an incomplete answer.
	askAgainAfter, askAsRoutineAfter = 15 * time.Second, 3 * time.Minute
)

// opened returns the overrides, or nil if nothing has needed them yet.
func (k *accessKeeper) opened() *store.Overrides {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.overrides
}

// close ends the kernel's watches.
func (k *accessKeeper) close() {
	if o := k.opened(); o != nil {
		o.Close()
	}
}

// overrides returns the agent's overrides file.
func (s *versions) overrides() (*store.Overrides, error) {
	s.access.mu.Lock()
	defer s.access.mu.Unlock()
	if s.access.overrides != nil {
		return s.access.overrides, nil
	}
	o := &store.Overrides{Out: s.locked(), Live: true, Copies: func() (roots []string) {
		all, _ := s.list()
		for _, v := range all {
			if root, err := state.Locate(s.path(v)); err == nil {
				roots = append(roots, root)
			}
		}
		return roots
	}}
	o.InUse = func(out string) bool {
		last := s.lastShown()
		return filepath.Base(out) == last.String() || gone(s.path(last))
	}
	if err := s.upgradeAccess(o); err != nil {
		return nil, err
	}
	s.access.overrides = o
	return o, nil
}

// topNote is what release a45b5564 kept of the version in use, in case that was deleted.
var topNote = state.Gob[struct {
	Access disk.Access
	Folder bool
}](state.TopAccess)

// upgradeAccess records what an earlier release knew from elsewhere than the version in use. The store converts that version itself.
func (s *versions) upgradeAccess(o *store.Overrides) error {
	last := cmp.Or(s.lastShown(), s.current())
	if noted, err := topNote.Read(s.locked()); err != nil && !disk.Missing(err) {
		return err
	} else if err == nil && gone(s.path(last)) {
		if err := o.NoticeTop(noted.Access, noted.Folder); err != nil {
			return err
		}
	}
	if rejected := s.rejected(); rejected != (version{}) && rejected != last {
		if err := o.NoticeSome(s.path(rejected), func(name string) bool { return gone(filepath.Join(s.path(last), name)) }); err != nil {
			return err
		}
	}
	if _, err := topNote.Written(s.locked()); err != nil {
		return nil
	}
	if err := o.Notice(s.path(last), !s.shutAfterTurn(last), ""); err != nil {
		return disk.UnlessFull(err)
	}
	return topNote.Remove(s.locked())
}

// watchAccess returns a function that records the operator's changes to the version in use, and applies edits of the overrides file.
// Its last call must say that the agent is stopping.
func (a *agent) watchAccess() func(stopping bool) {
	var due time.Time
	var said string
	stopAsking := background(context.Background(), a.keepAskingForModes)
	return func(stopping bool) {
		if stopping {
			stopAsking()
			defer a.versions.access.close()
		}
		last, began := a.versions.lastShown(), time.Now()
		if last == (version{}) || a.versions.check() != nil {
			return
		}
		thorough := stopping || !began.Before(due)
		o, err := a.versions.overrides()
		if err == nil {
			err = o.Watch(a.versions.path(last), thorough)
		}
		if thorough {
			due = time.Now().Add(max(leastPause, pauseFactor*time.Since(began)))
		}
		if err == nil {
			said = ""
		} else if err.Error() != said {
			said = err.Error()
			a.Log.Error("could not keep the versions' permissions up to date", "err", err)
		}
	}
}

// keepAskingForModes closes what the vault closes between syncs, and opens a version that was left closed because the vault did not answer.
func (a *agent) keepAskingForModes(ctx context.Context) {
	for backoff.Sleep(ctx, backoff.Jitter(askAgainAfter)) == nil {
		if o := a.versions.access.opened(); o != nil {
			if err := o.AskAgain(ctx, max(a.Every, askAsRoutineAfter)); err != nil {
				a.Log.Error("could not give a version the vault's modes", "err", err)
			}
		}
	}
}

// closeAsLast records the operator's changes to the version that was last shown, and gives v the access that is then due.
func (s *versions) closeAsLast(v version) error {
	last := s.lastShown()
	if last == v || last == (version{}) {
		return nil
	}
	o, err := s.overrides()
	if err != nil {
		return err
	} else if err := o.Notice(s.path(last), !s.shutAfterTurn(last), s.path(v)); err != nil {
		return err
	}
	return o.Admit(s.path(v), s.path(last), false)
}

// closeAround is closeAsLast before Current is moved to v, and once more afterwards if the operator has changed anything in between.
func (s *versions) closeAround(v version, move func() error) error {
	touched := func() bool { return false }
	if last := s.lastShown(); last != v && last != (version{}) {
		o, err := s.overrides()
		if err != nil {
			return err
		}
		touched = o.Touched(s.path(last))
	}
	if err := cmp.Or(s.closeAsLast(v), s.closeAsElsewhere(v)); err != nil {
		return err
	} else if err := move(); err != nil || !touched() {
		return err
	}
	return s.closeAsLast(v)
}

// shutAfterTurn reports whether the top of a version has had a chmod since Current was turned to another. An operator who
// rolls back and at once shuts the bad version does not mean to shut the good one.
func (s *versions) shutAfterTurn(v version) bool {
	link, _ := disk.OS.Stat(filepath.Join(filepath.Dir(s.pin.Name), Current))
	top, _ := disk.OS.Stat(filepath.Join(s.pin.Target, v.String()))
	return s.current() != v && s.leadsTo(s.current()) && top.Changed > link.Changed && top.Changed != top.Modified
}

// closeAsElsewhere closes v like any folder that Current leads to and that is no version, such as a backup.
func (s *versions) closeAsElsewhere(v version) error {
	elsewhere, err := filepath.EvalSymlinks(filepath.Join(s.dir, Current))
	if err != nil || sameFolder(elsewhere, s.path(s.current())) {
		return nil
	}
	o, err := s.overrides()
	if err != nil {
		return err
	}
	return o.Admit(s.path(v), elsewhere, true)
}
