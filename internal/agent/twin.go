package agent

// While an agent is idle, it gives the version in use a twin (see store.BuildTwin), so that the next release costs only
// the writes that differ. A twin is the first thing to give up its room, and nothing is pruned for one.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pacing "mete/internal/background"
	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/replica"
	"mete/internal/state"
	"mete/internal/store"
)

const (
	// twinDelay leaves the disk to the peers that finish just after this one.
	twinDelay = 500 * time.Millisecond
	// leastPatched is the size from which a file is worth a copy of its own, where it could be linked.
	leastPatched = 4 << 20
)

// A twinKeeper builds one agent's twin. Other agents of the process may take that away.
type twinKeeper struct {
	mu    sync.Mutex
	stop  func()  // ends the building, if any has begun
	tried version // the last that it was begun for, since the last sync began
}

// haltTwin ends any building. The files that are finished stay, for the sync that is about to begin.
func (a *agent) haltTwin() {
	a.twins.mu.Lock()
	defer a.twins.mu.Unlock()
	a.twins.haltLocked()
	a.twins.tried = version{}
}

func (k *twinKeeper) haltLocked() {
	if k.stop != nil {
		k.stop()
		k.stop = nil
	}
}

// dropTwins removes the twin of every version but one, and reports whether that may have made room.
func (a *agent) dropTwins(but version) (dropped bool) {
	a.twins.mu.Lock()
	defer a.twins.mu.Unlock()
	if but == (version{}) || but != a.twins.tried {
		a.twins.haltLocked()
	}
	all, _ := a.versions.list()
	for _, v := range all {
		dropped = v != but && replica.DropTwin(a.versions.path(v)) || dropped
	}
	return dropped
}

// dropAllTwins is dropTwins for every dataset of this process that is on the same disk.
func (a *agent) dropAllTwins() bool {
	dropped := a.dropTwins(version{})
	return a.dropNeighboursTwins() || dropped
}

func (a *agent) dropNeighboursTwins() (dropped bool) {
	for other := range a.Room.neighbours(a) {
		dropped = other.dropTwins(version{}) || dropped
	}
	return dropped
}

// tendTwin is called now and then while a finished version is served. It begins the twin once for each version.
func (t *target) tendTwin(ctx context.Context) {
	v := t.versions.current()
	if t.versions.freeUnder(10) { // other programs may need the room
		t.dropAllTwins()
		return
	}
	t.twins.mu.Lock()
	tried := t.twins.tried == v
	t.twins.mu.Unlock()
	if tried || t.release.named.interim || !t.versions.leadsTo(v) || t.Room.anyClaim(t.agent) {
		return
	}
	t.dropTwins(v)
	t.twins.mu.Lock()
	defer t.twins.mu.Unlock()
	t.twins.tried = v
	t.twins.stop = background(ctx, func(ctx context.Context) {
		if backoff.Sleep(ctx, twinDelay) != nil {
			return
		} else if err := t.buildTwin(ctx, v); err != nil && ctx.Err() == nil {
			replica.DropTwin(t.versions.path(v))
			t.Log.Info("the next release is not being prepared for, so it will take longer", "why", err)
		}
	})
}

var errNoRoomForTwin = errors.New("that would leave under an eighth of the disk free")

func (a *agent) buildTwin(ctx context.Context, v version) error {
	root, err := state.Locate(a.versions.path(v))
	if err != nil {
		return err
	}
	folder, worth := state.Twin.In(state.Dir(root)), a.worthCopying(v, root)
	watch := a.Checks.WatchTwin()
	if err = a.Turn.Chore(ctx, func() error { return a.fillTwin(ctx, root, worth) }); err == nil {
		watch(ctx, root, folder)
	}
	return err
}

func (a *agent) fillTwin(ctx context.Context, root string, worthCopying func(string, int64) bool) error {
	overrides, err := a.versions.overrides()
	if err != nil {
		return err
	}
	stints := pacing.BeginStints()
	defer stints.End()
	return replica.BuildTwin(root, store.TwinPlan{Copy: worthCopying, Link: a.HardLinks, Overrides: overrides, Step: func() error {
		if a.versions.freeUnder(8) {
			return errNoRoomForTwin
		}
		return cmp.Or(stints.Step(func(worked time.Duration) error { return a.Checks.Rest(ctx, worked) }), ctx.Err())
	}})
}

// patchedNote names the large files that a version has changed.
var patchedNote = state.Gob[[]string]("note-patched")

// notePatched follows an import. A later one, after a restart, knows only of the files that are unfinished.
func (s *versions) notePatched(v version, names []string) {
	if noted, _ := patchedNote.Read(s.path(v)); len(names) > len(noted) {
		_ = patchedNote.Write(s.path(v), names) // or else the next night copies them
	}
}

// worthCopying says which files a twin needs its own copy of, on a disk without clones. Where versions may share files by links,
// that is each large one which is likely to be patched: the last release has changed it, or has brought it and it is an eighth of the data.
func (a *agent) worthCopying(v version, root string) func(name string, size int64) bool {
	if !a.mayLink(v, version{}) {
		return func(string, int64) bool { return true }
	}
	patched, _ := patchedNote.Read(root)
	slices.Sort(patched)
	var total atomic.Int64
	if outline, err := depot.ReadOutline(root); err == nil {
		outline.MayList(func(f dataset.File) bool { return total.Add(f.Size) < 0 })
	}
	all, _ := a.versions.list()
	first := a.versions.uses([]version{v})[v].Turn == 1
	isNew := func(name string) bool {
		info, _ := disk.OS.Stat(disk.Join(root, name))
		return first || len(all) > 1 && info.Links == 1
	}
	return func(name string, size int64) bool {
		_, found := slices.BinarySearch(patched, name)
		return size >= leastPatched && (found || 8*size > total.Load() && isNew(name))
	}
}
