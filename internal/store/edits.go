package store

import (
	"cmp"
	"maps"
	"path/filepath"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file tells a user's edit, which is set aside, from rot, which is removed with the rest of an old copy.
//
// Most edits change a file's stamp. One that keeps the size and mtime still moves the change time, as rot does
// not. But so do links, renames and chmod. So where either has moved, the bytes decide: see Reclaim. mete follows
// its own links and renames in the receipt. If it misses one, the file is hashed, and at worst rot is set aside.

// Reclaim asks intact about each file at the output that may have been written to. A file that still has
// mete's bytes, as after a touch, a chmod or a restore from backup, need not be set aside. The receipt no
// longer vouches for any other. It comes before an output is replaced or removed. The caller holds its Lock.
func Reclaim(fsys disk.FS, out string, intact func(name string) bool) error {
	h, err := newHome(fsys, out)
	if err != nil {
		return err
	}
	which, err := h.receiptOfOutput()
	if which == "" {
		return err
	}
	return h.reclaim(which, h.out, intact)
}

// ReclaimReplaced is Reclaim for what has left the output, and was not swept.
func ReclaimReplaced(fsys disk.FS, out string, intact func(name string) bool) error {
	h, err := newHome(fsys, out)
	if err != nil {
		return err
	}
	return h.reclaim(state.Published, h.path(state.Replaced), intact)
}

func (h home) reclaim(which state.Name, root string, intact func(name string) bool) error {
	r, err := h.readReceipt(which)
	if r == nil {
		return err
	}
	earlier, err := h.archived()
	if err != nil {
		return err
	}
	verdicts, times := 0, 0 // how many entries have gained or lost the receipt's word, and how many only a new change time
	for name, e := range r.entries {
		// The stamp is taken first, so a write during the check counts against the file.
		info, err := h.fs.Stat(filepath.Join(root, name))
		vouched := r.vouches(name, info)
		if err != nil || e.Type != 0 || info.Type != 0 || vouched && (e.Changed == info.Changed || h.keptElsewhere(name, info, earlier)) {
			continue
		}
		if name == "" { // the new change time would hide a chmod from receipt.owed
			e.Withheld = withheld{}
		}
		switch ours := intact(name); {
		case ours && vouched:
			r.entries[name], times = e.restamped(info), times+1
		case ours:
			r.entries[name], verdicts = e.restamped(info), verdicts+1
		case vouched:
			e.Size = -1 // which no file has
			r.entries[name], verdicts = e, verdicts+1
		}
	}
	if verdicts > 0 {
		return disk.Explain(h.writeReceipt(which, r))
	} else if times > 0 {
		return disk.UnlessFull(h.writeReceipt(which, r))
	}
	return nil
}

// restamped returns the entry of a file that is known to have mete's bytes as it stands now.
func (e entry) restamped(info disk.Info) entry {
	e.stamp, e.Changed, e.Perm = entryOf(info).stamp, info.Changed, info.Perm
	return e
}

// unexplained reports whether a file's change time has moved, though its mode shows no chmod.
func (e entry) unexplained(info disk.Info) bool {
	return e.Changed != info.Changed && e.Perm == info.Perm
}

// keptElsewhere reports whether a file has a second name that will outlast this one, as in the next version. To
// remove this one then destroys nothing, so unchanged files are not read. The stages of earlier jobs do not last.
func (h home) keptElsewhere(name string, info disk.Info, earlier []ArchivedJob) bool {
	for _, j := range earlier {
		if other, _ := h.fs.Stat(filepath.Join(state.StagePath(j.Out), name)); other.ID == info.ID {
			info.Links--
		}
	}
	return info.Links > 1
}

// receiptOfOutput names the receipt that describes the output and nothing else, if there is one.
// After a Publish that was cut short, the older receipt must still vouch for what has left the output.
func (h home) receiptOfOutput() (state.Name, error) {
	if next, err := h.arrived(); err != nil {
		return "", err
	} else if next != nil {
		return state.Publishing, nil
	}
	if _, unswept, err := disk.Stat(h.fs, h.path(state.Replaced)); unswept || err != nil {
		return "", err
	}
	return state.Published, nil
}

// A ctimeMove is what mete's own links or renames did to a file's change time.
type ctimeMove struct{ from, to int64 }

// ctimeMoves has them by the file's ID.
type ctimeMoves map[uint64]ctimeMove

// add takes how a file stood before and after one such operation.
func (m ctimeMoves) add(before, after disk.Info) {
	if last, ok := m[before.ID]; ok && last.to == before.Changed {
		before.Changed = last.from
	}
	if before.ID == after.ID && before.Changed != after.Changed {
		m[before.ID] = ctimeMove{before.Changed, after.Changed}
	}
}

// follow brings the receipt's change times up to date, for the files that nobody else had touched.
func (h home) follow(moves ctimeMoves) {
	if len(moves) == 0 {
		return
	}
	r, err := h.readReceipt(state.Published)
	if r == nil || err != nil {
		return
	}
	followed := false
	for name, e := range r.entries {
		if m, ok := moves[e.ID]; ok && m.from == e.Changed {
			e.Changed, followed = m.to, true
			r.entries[name] = e
		}
	}
	if followed {
		_ = h.writeReceipt(state.Published, r) // or else those files are hashed
	}
}

// relinking runs op, which may give a file of the last copy another name, or take one away. The next sync follows that.
func (t *files) relinking(path string, op func() error) error {
	before, _ := t.fs.Stat(path)
	err := op()
	if after, _ := t.fs.Stat(path); after.Links != before.Links {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.relinked.add(before, after)
	}
	return err
}

func (t *files) followRelinked() {
	t.mu.Lock()
	moves := t.relinked
	t.relinked = ctimeMoves{}
	t.mu.Unlock()
	homeIn(state.At(t.fs, t.lastCopy())).follow(moves)
}

// lastCopy returns the copy that a new one follows: an agent's last version, or else the one that it replaces.
func (h home) lastCopy() string { return cmp.Or(h.policy.Like, h.out) }

// sharedFiles returns, by name, the output's files that have other names too.
func (h home) sharedFiles(r *receipt) map[string]disk.Info {
	files := map[string]disk.Info{}
	for name := range r.entries {
		if info, err := h.fs.Stat(filepath.Join(h.out, name)); err == nil && info.Type == 0 && info.Links > 1 {
			files[name] = info
		}
	}
	return files
}

// followSince takes how some files stood before mete moved them to the output, or removed other names of theirs.
func (h home) followSince(before map[string]disk.Info) {
	moves := ctimeMoves{}
	for name, was := range before {
		now, _ := h.fs.Stat(filepath.Join(h.out, name))
		moves.add(was, now)
	}
	h.follow(moves)
}

// Unlinking runs remove, which may take away other names of an output's files, and keeps the
// receipt true. The caller keeps other processes away. A nil fsys means OS.
func Unlinking(fsys disk.FS, out string, remove func()) {
	var shared map[string]disk.Info
	h, err := newHome(fsys, out)
	if err == nil {
		if r, _ := h.readReceipt(state.Published); r != nil {
			shared = h.sharedFiles(r)
		}
	}
	remove()
	maps.DeleteFunc(shared, func(name string, was disk.Info) bool {
		now, _ := h.fs.Stat(filepath.Join(h.out, name))
		return now.Links == was.Links
	})
	h.followSince(shared)
}
