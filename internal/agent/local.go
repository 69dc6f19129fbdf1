package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"mete/internal/carry"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// This file says which of the node's own files, which --local names, go from which version into which. Package carry does the work.

// localFiles lists a version's local files and links. Each name follows the version's path, as in a work.
func (a *agent) localFiles(v version, skipped func(path string, err error)) (root string, names []string, err error) {
	if root, err = state.Locate(a.versions.path(v)); err != nil || gone(root) {
		return root, nil, err
	}
	others, err := a.hook.survey(v)
	if err == nil {
		names, err = carry.List(disk.OS, root, others.names, a.Local, skipped)
	}
	return root, names, err
}

// lastInUse is the version that Current leads to by any links, or else the last that it has led to. It is zero if there is none.
func (s *versions) lastInUse() version {
	if v := s.current(); s.leadsTo(v) {
		return v
	}
	all, _ := s.list()
	if at := slices.IndexFunc(all, s.leadsTo); at >= 0 {
		return all[at]
	}
	uses := s.uses(all)
	if all = byLastUse(all, uses); len(all) > 0 && uses[all[0]].Turn > 0 {
		return all[0]
	}
	return version{}
}

// tripTo returns the trip of the local files from one version to another. It returns nil if there is none to make.
// That leaves out the files whose path the new release has, or uses for something else, and those in a folder that the new release has dropped.
func (a *agent) trip(from, to version) (*carry.Trip, error) {
	if err := disk.UnlessFull(carry.NoteGlobs(a.versions.path(to), a.Local)); err != nil || a.Local == nil {
		return nil, err
	}
	if from == (version{}) || from == to || gone(a.versions.path(from)) {
		return nil, nil
	}
	skipped := func(path string, err error) {
		a.Log.Warn("this cannot be read, so --local carries nothing of it; it is set aside with its version", "path", path, "err", err)
	}
	root, names, err := a.localFiles(from, skipped)
	if err != nil {
		return nil, err
	}
	was, err1 := a.versions.tree(from)
	now, err2 := a.versions.tree(to)
	if err := cmp.Or(err1, err2); err != nil {
		return nil, err
	}
	had, has := dataset.NewIndex(was.files), dataset.NewIndex(now.files)
	taken := func(name string) bool {
		if has.Has("") || !strings.HasPrefix(name, "/") { // only a single file has names beside it
			return has.Has("") != had.Has("")
		}
		if name = name[1:]; has.Has(name) || has.HasBelow(name) {
			return true
		}
		for dir := disk.Parent(name); dir != ""; dir = disk.Parent(dir) {
			at, listed := has.Find(dir)
			if listed && !now.files.At(at).Mode.IsDir() || !listed && !has.HasBelow(dir) && (had.Has(dir) || had.HasBelow(dir)) {
				return true
			}
		}
		return false
	}
	ready, _ := disk.OS.Stat(a.versions.inFolder(filepath.Join(releasesDir, a.versions.labelOf(to).Release.Name+".json")))
	return &carry.Trip{FS: disk.OS, From: root, To: now.root, Names: slices.DeleteFunc(names, taken), Offered: ready.Modified,
		Shown: a.versions.turnOf(to) > 0 || a.lostLocal(from), Released: releasedIn(now.files), Skipped: skipped}, nil
}

// lostLocal reports whether a version has lost its local files with its data: it is gone or emptied, or has been fetched again and is not prepared yet.
func (a *agent) lostLocal(v version) bool {
	path := a.versions.path(v)
	if v == (version{}) || gone(path) || !a.versions.prepared(v) {
		return true
	} else if !bare(path) {
		return false
	}
	was, err := a.versions.tree(v)
	return err != nil || a.removed(v, was.files)
}

// keepLastCopies comes before a version is made from nothing. That may hide that it, or the version in use, has lost its local files,
// and a waiting version would then take their absence for the user's deletion.
func (a *agent) keepLastCopies(made version) error {
	if a.Local == nil {
		return nil
	}
	s, lost := a.versions, []version{made}
	if inUse := s.current(); inUse != (version{}) && inUse != made && a.lostLocal(inUse) {
		lost = append(lost, inUse)
	}
	all, _ := s.list()
	uses := s.uses(all)
	for _, v := range all {
		root, err := state.Locate(s.path(v))
		for i := 0; i < len(lost) && err == nil && uses[v].Turn == 0; i++ {
			if err := carry.Bequeath(disk.OS, root, s.path(lost[i])); err != nil {
				return cannotCarry(err)
			}
		}
	}
	return nil
}

func releasedIn(files dataset.List) func(name string) bool {
	index := dataset.NewIndex(files)
	return func(name string) bool { return index.Has(name[1:]) || index.HasBelow(name[1:]) }
}

// carryLocal copies the local files into a version that is about to be prepared, in place of whatever an earlier try has left.
func (t *target) carryLocal(ctx context.Context, to, inUse version) error {
	trip, err := t.trip(t.versions.localSource(to, inUse), to)
	if err != nil {
		return cannotCarry(err)
	} else if err := t.clearLeftovers(ctx, to, trip); err != nil || trip == nil {
		return err
	}
	return cannotCarry(trip.Begin())
}

// catchUp makes the last trip to a version, but replaces and deletes no file under a job that holds it.
func (a *agent) catchUp(trip carry.Trip, to version) (carry.Receipt, error) {
	if outdated := trip.Outdated(); len(outdated) > 0 {
		switch release, err := a.versions.excludeJobs(to); {
		case err == nil:
			defer release()
		case errors.Is(err, errHeld):
			a.Log.Warn("a job holds the new version, so it keeps its copies of local files that have since been changed or deleted", "version", to, "files", len(outdated), "first", trip.To+outdated[0])
			trip.Shown = true
			trip.Names = slices.DeleteFunc(trip.Names, func(name string) bool { _, found := slices.BinarySearch(outdated, name); return found })
		default:
			return carry.Receipt{}, err
		}
	}
	return trip.CatchUp()
}

// catchUpLocal comes before a switch, since a node may wait for days after carryLocal, in a roll-out.
// A version that has been in use keeps its own files, unless they came from the present one, as on a canary that has gone back.
// The caller calls switched once Current leads to the version.
func (a *agent) catchUpLocal(to version) (switched func(), err error) {
	var receipt carry.Receipt
	s, from := a.versions, version{}
	if a.Local != nil {
		from = s.localSource(to, s.lastInUse())
	}
	if (s.turnOf(to) > 0 || a.PrepareCommand != "") && !carry.LastCameFrom(s.path(to), s.path(from)) { // see outdated.go
		from = version{}
	}
	if trip, failure := a.trip(from, to); trip == nil {
		err = failure
	} else {
		receipt, err = a.catchUp(*trip, to)
	}
	return func() {
		if err := receipt.Save(s.turnOf(from)); err != nil {
			a.Log.Warn("could not note which local files were carried, so some may be set aside with their version", "err", err)
		}
	}, cannotCarry(err)
}

// turnOf numbers a version's last turn in use. It is 0 if Current has never led there.
func (s *versions) turnOf(v version) int { return s.uses([]version{v})[v].Turn }

// localSource is the version whose local files go into another. That is the one in use, unless the other is a new folder for a release
// that has been in use: a rollback returns to a release's own files. It is zero if there is none.
func (s *versions) localSource(to, inUse version) version {
	all, _ := s.list()
	name, uses := s.labelOf(to).Release.Name, s.uses(all)
	for _, v := range byLastUse(all, uses) {
		if name != "" && uses[to].Turn == 0 && uses[v].Turn > 0 && s.labelOf(v).Release.Name == name && !gone(s.path(v)) {
			return v
		}
	}
	return inUse
}

func cannotCarry(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot carry over the files of --local: %w", disk.Explain(err))
}

// saveLocal makes durable whatever a version holds beside its release.
func (a *agent) saveLocal(v version) error {
	made, err := a.hook.survey(v)
	if err != nil {
		return err
	}
	return a.hook.save(made)
}

// removeLocal deletes those local files of a version that is being pruned which another version has received.
// The rest are set aside with the version's other strays.
func (a *agent) removeLocal(v version) {
	if a.Local == nil {
		return
	}
	root, names, _ := a.localFiles(v, func(string, error) {})
	if names == nil {
		return
	}
	_ = a.versions.setPrepared(v, false) // in case the pruning is cut short. A full disk must not keep it from making room
	release, err := a.versions.tree(v)
	if err != nil {
		return
	}
	p := carry.Pruning{FS: disk.OS, Version: root, Names: names, Turn: a.versions.turnOf(v), Released: releasedIn(release.files)}
	if inUse := a.versions.lastInUse(); inUse != (version{}) {
		p.InUse, _ = state.Locate(a.versions.path(inUse))
	}
	p.Run()
}
