package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"mete/internal/background"
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// This file keeps a receipt's change times true while mete itself links, renames and unlinks the files. See edits.go for why.

// An inodeChange says that one of mete's own operations has moved a file's change time.
type inodeChange struct{ id, from, to uint64 }

// A changeLog keeps Relinks in few bytes, each as its difference from the one before.
type changeLog struct {
	encoded []byte
	count   int
	last    inodeChange
}

// add takes how a file stood before and after mete gave it another name, or took one away.
func (l *changeLog) add(before, after disk.Info) {
	if before.ID != after.ID || before.Links == after.Links || before.Changed == after.Changed {
		return
	}
	c := inodeChange{before.ID, uint64(before.Changed), uint64(after.Changed)}
	for _, difference := range [...]uint64{c.id - l.last.id, c.from - l.last.from, c.to - l.last.to} {
		l.encoded = binary.AppendVarint(l.encoded, int64(difference))
	}
	l.count, l.last = l.count+1, c
}

func (l changeLog) sorted() Relinks {
	background.MakeRoom(l.count * 3 * 8)
	changes, c, rest := make(Relinks, l.count), inodeChange{}, l.encoded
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

// Relinks say how mete's own links have moved the change times of some files. They are in order of file, and then of the time before.
type Relinks []inodeChange

// After returns what they have made of a file's change time. A change by anybody else breaks the chain.
func (c Relinks) After(id uint64, value int64) int64 {
	for at := sort.Search(len(c), func(i int) bool { return c[i].id >= id }); at < len(c) && c[at].id == id; at++ {
		if c[at].from == uint64(value) {
			value = int64(c[at].to)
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
	t.mu.Lock()
	defer t.mu.Unlock()
	t.relinked.add(before, after)
}

func (t *files) followRelinked() {
	t.mu.Lock()
	log := t.relinked
	t.relinked = changeLog{}
	t.mu.Unlock()
	if log.count > 0 {
		homeIn(state.At(t.fs, t.lastCopy())).follow(log)
	}
}

// follow puts the new change times in the output's receipt.
func (h home) follow(log changeLog) Relinks {
	changes := log.sorted()
	if len(changes) > 0 {
		h.amend(func(_ disk.FS, _ string, e entry) entry {
			e.Changed = changes.After(e.ID, e.Changed)
			return e
		})
	}
	return changes
}

// lastCopy returns the copy that a new one follows: an agent's last version, or else the one that it replaces.
func (h home) lastCopy() string { return cmp.Or(h.policy.Like, h.out) }

// followMove takes what stampStage returned.
func (s *Store) followMove(moving []bool) {
	if !slices.Contains(moving, true) {
		return
	}
	s.amend(func(fsys disk.FS, name string, e entry) entry {
		if file, listed := s.files.index.Find(name); listed && moving[file] {
			if now, _, _ := disk.StatIn(fsys, s.out, name); now.ID == e.ID {
				e.Changed = now.Changed
			}
		}
		return e
	})
}

// Unlinking runs remove, which may take away other names of an output's files, and keeps the
// receipt true. The caller keeps other processes away. A nil fsys means OS.
func Unlinking(fsys disk.FS, out string, remove func()) Relinks {
	h, err := newHome(fsys, out)
	if err != nil {
		remove()
		return nil
	}
	return h.unlinking(remove)
}

func (h home) unlinking(remove func()) Relinks {
	shared := sorted.NewMap(func(c *sorted.Coder, info, before *disk.Info) {
		sorted.Number(c, &info.ID, before.ID)
		sorted.Number(c, &info.Changed, before.Changed)
		sorted.Number(c, &info.Links, 0)
	})
	if r, _ := h.readReceipt(state.Published); r != nil {
		_ = eachEntry(h.fs, r.entries, func(fsys disk.FS, name string, _ entry) error {
			if info, exists, _ := disk.StatIn(fsys, h.out, name); exists && info.Type == 0 && info.Links > 1 {
				shared.Set(name, disk.Info{ID: info.ID, Changed: info.Changed, Links: info.Links})
			}
			return nil
		})
	}
	remove()
	var mu sync.Mutex
	var log changeLog
	_ = eachEntry(h.fs, shared, func(fsys disk.FS, name string, before disk.Info) error {
		now, _, _ := disk.StatIn(fsys, h.out, name)
		mu.Lock()
		defer mu.Unlock()
		log.add(before, now)
		return nil
	})
	return h.follow(log)
}
