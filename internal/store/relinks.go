package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync/atomic"

	"mete/internal/background"
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// This file keeps a receipt's change times true while mete itself links, renames and unlinks the files. See edits.go for why.

// An inodeChange says that one of mete's own operations has changed a file's change time, or the fingerprint of its access.
type inodeChange struct{ id, from, to uint64 }

// A changeLog keeps inodeChanges in few bytes, each as its difference from the one before.
type changeLog struct {
	encoded []byte
	count   int
	last    inodeChange
}

func (l *changeLog) add(c inodeChange) {
	for _, difference := range [...]uint64{c.id - l.last.id, c.from - l.last.from, c.to - l.last.to} {
		l.encoded = binary.AppendVarint(l.encoded, int64(difference))
	}
	l.count, l.last = l.count+1, c
}

func (l changeLog) sorted() inodeChanges {
	background.MakeRoom(l.count * 3 * 8)
	changes, c, rest := make(inodeChanges, l.count), inodeChange{}, l.encoded
	for i := range changes {
		for _, field := range [...]*uint64{&c.id, &c.from, &c.to} {
			difference, size := binary.Varint(rest)
			*field, rest = *field+uint64(difference), rest[size:]
		}
		changes[i] = c
	}
	slices.SortFunc(changes, func(a, b inodeChange) int {
		if a.id != b.id {
			return cmp.Compare(a.id, b.id)
		}
		return cmp.Compare(a.from, b.from)
	})
	return changes
}

// inodeChanges are in order of file, and then of the value before.
type inodeChanges []inodeChange

// after returns what the sorted changes have made of a file's value. A change by anybody else breaks the chain.
func (c inodeChanges) after(id, value uint64) uint64 {
	for at := sort.Search(len(c), func(i int) bool { return c[i].id >= id }); at < len(c) && c[at].id == id; at++ {
		if c[at].from == value {
			value = c[at].to
		}
	}
	return value
}

// amend passes each file's entry in the output's receipt through change, in parallel. A failure is no error,
// since it errs on the safe side: those files are hashed, or stay closed.
func (h home) amend(change func(fsys disk.FS, name string, e entry) entry) {
	r, err := h.readReceipt(state.Published)
	if r == nil || err != nil {
		return
	}
	var amended atomic.Bool
	_ = disk.Each(h.fs, r.entries.Pages(), func(fsys disk.FS, page int) error {
		changeFile := func(name string, e entry) entry {
			if e.Type != 0 {
				return e
			}
			return change(fsys, name, e)
		}
		if sorted.Rewrite(r.entries, page, changeFile) {
			amended.Store(true)
		}
		return nil
	})
	if amended.Load() {
		_ = h.writeReceipt(state.Published, r)
	}
}

// relinking runs op, which may give a file of the last copy another name, or take one away.
func (t *files) relinking(path string, op func() error) error {
	before, _ := t.fs.Stat(path)
	err := op()
	after, _ := t.fs.Stat(path)
	t.noteRelinked(before, after)
	return err
}

// noteRelinked takes how a file stood before and after such an operation. The next sync follows it in the receipt.
func (t *files) noteRelinked(before, after disk.Info) {
	if before.ID == after.ID && before.Links != after.Links && before.Changed != after.Changed {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.relinked.add(inodeChange{before.ID, uint64(before.Changed), uint64(after.Changed)})
	}
}

func (t *files) followRelinked() {
	t.mu.Lock()
	log := t.relinked
	t.relinked = changeLog{}
	t.mu.Unlock()
	if changes := log.sorted(); len(changes) > 0 {
		homeIn(state.At(t.fs, t.lastCopy())).amend(func(_ disk.FS, _ string, e entry) entry {
			e.Changed = int64(changes.after(e.ID, uint64(e.Changed)))
			return e
		})
	}
}

// lastCopy returns the copy that a new one follows: an agent's last version, or else the one that it replaces.
func (h home) lastCopy() string { return cmp.Or(h.policy.Like, h.out) }

// An inodeState is how a file stood before mete removed another name of it.
type inodeState struct {
	id      uint64
	changed int64
	links   int
}

func newInodeStates() *sorted.Map[inodeState] {
	return sorted.NewMap(func(c *sorted.Coder, s, before *inodeState) {
		sorted.Number(c, &s.id, before.id)
		sorted.Number(c, &s.changed, before.changed)
		sorted.Number(c, &s.links, 0)
	})
}

// sharedFiles returns the output's files that have other names too.
func (h home) sharedFiles(r *receipt) *sorted.Map[inodeState] {
	files := newInodeStates()
	_ = eachEntry(h.fs, r.entries, func(fsys disk.FS, name string, _ entry) error {
		if info, exists, _ := disk.StatIn(fsys, h.out, name); exists && info.Type == 0 && info.Links > 1 {
			files.Set(name, inodeState{info.ID, info.Changed, info.Links})
		}
		return nil
	})
	return files
}

// followSince takes how some files stood before mete removed other names of theirs.
func (h home) followSince(before *sorted.Map[inodeState]) {
	if before.Empty() {
		return
	}
	h.follow(func(name string, e entry) (links int, moved bool) {
		was, ok := before.Get(name)
		return was.links, ok && was.id == e.ID && was.changed == e.Changed
	})
}

// follow notes the new change time of each file that mete has moved, unless it still has so many links.
func (h home) follow(moved func(name string, e entry) (links int, moved bool)) {
	h.amend(func(fsys disk.FS, name string, e entry) entry {
		if links, moved := moved(name, e); moved {
			if now, _, _ := disk.StatIn(fsys, h.out, name); now.ID == e.ID && now.Links != links {
				e.Changed = now.Changed
			}
		}
		return e
	})
}

// followMove takes what stampStage returned.
func (s *Store) followMove(moving []bool) {
	if slices.Contains(moving, true) {
		s.follow(func(name string, _ entry) (int, bool) {
			file, listed := s.files.index.Find(name)
			return 0, listed && moving[file]
		})
	}
}

// Unlinking runs remove, which may take away other names of an output's files, and keeps the
// receipt true. The caller keeps other processes away. A nil fsys means OS.
func Unlinking(fsys disk.FS, out string, remove func()) {
	shared := newInodeStates()
	h, err := newHome(fsys, out)
	if err == nil {
		if r, _ := h.readReceipt(state.Published); r != nil {
			shared = h.sharedFiles(r)
		}
	}
	remove()
	h.followSince(shared)
}
