package agent

// This file takes out of a version what a failed run of --prepare has left there. The next run would otherwise
// stumble on those files, as mkdir does, or take a cut one for finished, as make does.

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"mete/internal/carry"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// beforeRun is a note of what a version held beside its release when --prepare began, by the names of a work. It stays until the version has passed.
const beforeRun state.Name = "note-before-prepare"

var beforeRunNote = state.Gob[map[string]outline](beforeRun)

// An outline changes when an entry is written, but not with its permissions. That of a folder does not change with the folder's content.
type outline struct {
	Type           fs.FileMode
	Size, Modified int64
}

func outlineOf(info disk.Info) outline {
	if info.Type.IsDir() {
		return outline{Type: info.Type}
	}
	return outline{info.Type, info.Size, info.Modified}
}

// extras are the entries of a version, at any depth, that are not its release's. Mounts are left out.
type extras struct {
	state.Folder
	entries map[string]disk.Info
}

func (h *hook) extrasOf(v version) (extras, error) {
	folder, err1 := state.FolderOf(nil, h.versions.path(v))
	tops, err2 := h.survey(v)
	if err := cmp.Or(err1, err2); err != nil {
		return extras{}, err
	}
	return listBelow(folder, tops.names)
}

// listBelow lists some entries of an output, and all that they hold. It follows no link.
func listBelow(folder state.Folder, tops []string) (extras, error) {
	e := extras{folder, map[string]disk.Info{}}
	for queue := tops; len(queue) > 0; queue = queue[1:] {
		var below []string
		info, err := e.FS.Stat(e.Out + queue[0])
		if err == nil && !info.Mount {
			if e.entries[queue[0]] = info; info.Type.IsDir() {
				below, err = e.FS.ReadDir(e.Out + queue[0])
			}
		}
		if unlessOutOfReach(err) != nil {
			return extras{}, err
		}
		for _, name := range below {
			queue = append(queue, queue[0]+"/"+name)
		}
	}
	return e, nil
}

func (e extras) outlines() map[string]outline {
	all := map[string]outline{}
	for name, info := range e.entries {
		all[name] = outlineOf(info)
	}
	return all
}

// changedSince returns the entries that are new or changed, without those that go with their folder.
func (e extras) changedSince(before map[string]outline) []string {
	changed := func(name string) bool {
		info, exists := e.entries[name]
		was, old := before[name]
		return exists && (!old || was != outlineOf(info))
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.entries)), func(name string) bool { return !changed(name) || changed(filepath.Dir(name)) })
}

// noteBeforeRun comes just before --prepare is started. It returns what it has noted.
func (h *hook) noteBeforeRun(v version) (map[string]outline, error) {
	e, err := h.extrasOf(v)
	if err != nil {
		return nil, err
	}
	before := e.outlines()
	return before, disk.Explain(beforeRunNote.WriteIn(e.Folder, before))
}

// clearLeftovers sets aside whatever was made or changed in a version since a run of --prepare began that did not pass. The operator may have put it there since.
// Of the files that the trip is about to replace, it sets aside those whose bytes may be nowhere else, whether or not there has been a run.
func (t *target) clearLeftovers(ctx context.Context, v version, trip *carry.Trip) error {
	before, err := beforeRunNote.Read(t.versions.path(v))
	ran := !disk.Missing(err) // if the note is damaged, everything counts as new
	if ran {
		awaitEarlierHook(ctx, prepareLock, t.versions.locked(), t.Log) // a run that was stopped may still be writing
	}
	var carried, atRisk []string
	if trip != nil {
		carried, atRisk = trip.Names, trip.AtRisk()
	}
	if !ran && len(atRisk) == 0 {
		return nil
	}
	e, err := t.hook.extrasOf(v)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return err
	} else if !ran {
		before = e.outlines()
	}
	for _, name := range atRisk {
		delete(before, name)
	}
	for _, name := range carried {
		if _, old := before[name]; old && !e.entries[name].Type.IsDir() {
			delete(e.entries, name)
		}
	}
	if err := e.takeOut(e.changedSince(before), t.policy); err != nil {
		return fmt.Errorf("cannot set aside what an earlier run of --prepare has left: %w", disk.Explain(err))
	}
	return nil
}

// asideName returns an entry's name within a folder of what is set aside.
func (e extras) asideName(name string) string {
	if name[0] != '/' { // it lies beside a single file
		return filepath.Base(e.Out) + name
	}
	return name[1:]
}

// takeOut durably moves some entries into a new, private folder beside the version, or deletes them if the policy says so.
func (e extras) takeOut(names []string, p store.Policy) (err error) {
	aside, moved, changed := "", []string(nil), map[string]bool{}
	move := func(name string) error {
		from, below := e.Out+name, e.asideName(name)
		changed[filepath.Dir(from)] = true
		defer e.FS.Unprotect(filepath.Dir(from))()
		if p.DeleteForeign && disk.RemoveAll(e.FS, from) == nil {
			return nil
		}
		for n := 1; aside == ""; n++ {
			free := state.Sibling(e.Out, "", fmt.Sprint(store.AsideInfix, n))
			if _, exists, err := disk.Stat(e.FS, free); exists {
				continue
			} else if err = cmp.Or(err, e.FS.Private(free)); err != nil {
				return err
			}
			aside = free
		}
		to := filepath.Join(aside, below)
		for dir := to; dir != filepath.Dir(aside); changed[dir] = true {
			dir = filepath.Dir(dir)
		}
		defer e.FS.Unprotect(from)()
		err := cmp.Or(disk.MakeFolders(e.FS, aside, filepath.Dir(to)), e.FS.Move(from, to))
		if err == nil {
			moved = append(moved, below)
		}
		return err
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = move(names[i])
	}
	if moved == nil && aside != "" {
		_ = e.FS.Remove(aside) // an empty one does no harm
	} else if moved != nil && p.SetAside != nil {
		p.SetAside(aside, moved)
	}
	return cmp.Or(err, e.sync(changed))
}

func (e extras) sync(folders map[string]bool) (err error) {
	for dir := range folders {
		err = cmp.Or(err, unlessOutOfReach(e.FS.SyncDir(dir)))
	}
	return err
}
