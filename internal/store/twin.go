package store

// A twin is a private copy of a published output, which lies in that output's state folder. The next job takes it as its
// stage, by one rename, and then writes only what differs. No reader has ever been able to reach it. In a large tree
// whose versions may share files, it has hard links to the small ones. A job writes through those no more than through any other link.
//
// Nothing rests on a twin. It holds only bytes that its output has too, it may be removed at any time, and
// a job reads back whatever it keeps of it. It appears under its name only when the bytes of its files are durable.

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// A twin is synced after about so many bytes or files, and its builder may rest after a sixteenth of those files.
const twinSyncBytes, twinSyncFiles = 8 << 20, 512

// takenTwin is the name of a twin while a job makes it into its stage.
const takenTwin state.Name = "twin" + disk.TempSuffix

// leastLinked is the size of the smallest tree whose links are worth making ahead.
const leastLinked = 1000

// A TwinPlan says how to build a twin.
type TwinPlan struct {
	// Copy reports whether a file that cannot be cloned is to be copied. The twin lacks any other.
	Copy func(name string, size int64) bool
	// Link lets the twin have hard links to the small files that it neither clones nor copies.
	Link bool
	// Overrides, if not nil, are those that the output follows.
	Overrides *Overrides
	// Step is called before the first write, and after each small amount of work. An error ends the building.
	Step func() error
}

// DropTwin removes an output's twin, or what a kill has left of one, and reports whether there was any. None may be being built.
func DropTwin(out string) (_ Relinks, dropped bool) {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return nil, false
	}
	return h.dropTwin()
}

func (h home) dropTwin() (relinks Relinks, dropped bool) {
	partial := h.path(state.PartialTwin)
	_, dropped, _ = disk.Stat(h.fs, partial)
	// A job may be taking the twin, so that first loses its name. What cannot be removed is left to the next call.
	if disk.RemoveAll(h.fs, partial) != nil {
		return nil, false
	} else if h.fs.Move(h.path(state.Twin), partial) == nil {
		relinks = h.unlinking(func() { dropped = disk.RemoveAll(h.fs, partial) == nil })
	}
	return relinks, dropped
}

// BuildTwin gives a published output a twin of the files that are as mete left them, or completes the one that it has. It builds none
// on a disk that several machines share. If Step ends the work, the twin has the files that were finished. A nil fsys means OS.
func BuildTwin(fsys disk.FS, out string, plan TwinPlan) (Relinks, error) {
	h, err := newHome(fsys, out)
	if err != nil || h.claimed {
		return nil, err
	}
	r, err := h.readReceipt(state.Published)
	if r == nil {
		return nil, err
	}
	entries := 0
	for range r.entries.All() {
		entries++
	}
	plan.Link = plan.Link && entries >= leastLinked && !h.fs.HidesWrites(h.dir) // which may hide links too
	b := &twinBuilder{home: h, plan: plan, top: h.path(state.PartialTwin), buf: disk.StoredBuffer(copyBytes)}
	err = b.build(r)
	defer plan.Overrides.lock()() // which a repair holds while it writes the receipt
	return h.follow(b.relinked), err
}

func (b *twinBuilder) build(r *receipt) (err error) {
	h, plan := b.home, b.plan
	b.fs, b.release = disk.Keeping(h.fs)
	defer b.release()
	defer disk.RemoveAll(h.fs, b.top)
	if err := cmp.Or(disk.RemoveAll(h.fs, b.top), plan.Step()); err != nil {
		return err
	}
	if b.resumed = h.fs.Move(h.path(state.Twin), b.top) == nil; b.resumed {
		err = h.fs.SyncDir(h.dir)
	}
	for name, e := range r.entries.All() {
		if err = cmp.Or(err, b.step()); err != nil {
			break
		}
		err = b.add(name, e)
	}
	for name, e := range r.entries.All() { // most folders keep their times, and to set one costs the next job a block
		if err == nil && e.Type.IsDir() {
			info, _, _ := disk.StatIn(h.fs, h.out, name)
			err = cmp.Or(setTime(h.fs, disk.Join(b.top, name), dataset.File{ModTime: info.Modified}), b.step())
		}
	}
	if _, begun, _ := disk.Stat(h.fs, b.top); !begun || b.broken {
		return err
	} else if unsynced := b.sync(); unsynced != nil {
		return unsynced
	}
	return cmp.Or(err, h.fs.Move(b.top, h.path(state.Twin)))
}

// step follows the work on one entry.
func (b *twinBuilder) step() error {
	if b.entries++; b.entries%(twinSyncFiles/16) == 0 {
		b.release()
		return b.plan.Step()
	}
	return nil
}

type twinBuilder struct {
	home
	plan      TwinPlan
	top       string
	buf       []byte
	cloneless bool
	resumed   bool     // top may have files already
	broken    bool     // it may have one that is not as it seems
	entries   int      // so far
	unsynced  []string // files. A name that a power cut takes is only a file that the twin lacks
	bytes     int64    // copied since the last sync
	relinked  changeLog
	release   func() // closes the folders that fs keeps open
}

func (b *twinBuilder) add(name string, e entry) error {
	from, to := disk.Join(b.out, name), disk.Join(b.top, name)
	linkable := b.plan.Link && e.Size <= copyBytes
	if e.Type.IsDir() {
		return disk.MakeFolders(b.fs, b.dir, to)
	} else if e.Type != 0 || e.Size <= 0 || b.cloneless && !b.plan.Copy(name, e.Size) && !linkable {
		return nil
	}
	info, _, _ := disk.Stat(b.fs, from)
	if !e.describes(info) {
		return nil
	} else if b.resumed {
		if have, _, _ := disk.Stat(b.fs, to); mirrors(have, info) {
			return nil
		} else if err := disk.RemoveAll(b.fs, to); err != nil {
			return err
		}
	}
	if b.cloneless && !b.plan.Copy(name, e.Size) {
		if b.fs.Link(from, to) == nil { // or else the next job sees to that file
			now, _ := b.fs.Stat(to)
			b.relinked.add(info, now)
		}
		return nil
	}
	mayClone := !b.cloneless
	made, err := b.duplicate(name, from, to, info)
	if now, _, _ := disk.Stat(b.fs, from); err == nil && made && e.describes(now) {
		b.unsynced = append(b.unsynced, to)
		if err := b.fs.SetTime(to, info.Modified); err != nil || len(b.unsynced) < twinSyncFiles {
			return err
		}
		return b.sync()
	} else if errors.Is(err, fs.ErrPermission) || disk.Damaged(err) || disk.Missing(err) { // the next job will see to that file
		err = nil
	}
	if err = cmp.Or(err, disk.RemoveAll(b.fs, to)); err == nil && mayClone && b.cloneless && !made {
		return b.add(name, e) // a single link that the next job must make has it write this copy's receipt again
	}
	return err
}

// duplicate clones a file, or copies it if the plan says so. A copy has holes in place of long runs of zeros.
func (b *twinBuilder) duplicate(name, from, to string, info disk.Info) (made bool, err error) {
	f, err := disk.Create(b.fs, to)
	if err != nil {
		return false, err
	}
	defer func() { err = cmp.Or(err, f.Close()) }()
	source, err := b.fs.OpenFile(from, os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer source.Close()
	if b.cloneless = b.cloneless || f.Clone(source) != nil; !b.cloneless || !b.plan.Copy(name, info.Size) {
		return !b.cloneless, nil
	}
	for offset := int64(0); offset < info.Size; offset += copyBytes {
		data, err := disk.ReadStored(b.fs, from, offset, int(min(info.Size-offset, copyBytes)), b.buf)
		if err == nil && (len(data) < copyBytes || !disk.AllZeros(data)) {
			_, err = f.WriteAt(data, offset)
		}
		if b.bytes += int64(len(data)); err == nil && b.bytes >= twinSyncBytes {
			err = cmp.Or(f.Sync(), b.sync(), b.plan.Step())
			f.Advise(disk.Evict, 0, 0)
		}
		if err != nil {
			return false, err
		}
	}
	return true, f.Truncate(info.Size)
}

// sync makes what has been built durable, and takes it out of the page cache.
func (b *twinBuilder) sync() error {
	names := b.unsynced
	b.unsynced, b.bytes = nil, 0
	err := errors.ErrUnsupported
	if f, missing := b.fs.OpenFile(b.path(state.Published), os.O_RDONLY); missing == nil {
		defer f.Close()
		if len(names) > maxSyncs && disk.SyncAllIsQuicker(b.fs, b.dir, len(names)) {
			err = f.SyncAll()
		}
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = disk.Each(b.fs, len(names), func(fsys disk.FS, i int) error {
			f, err := fsys.OpenFile(names[i], os.O_RDWR)
			if err != nil {
				return err
			}
			return errors.Join(f.Sync(), f.Close())
		})
	}
	for _, name := range names {
		disk.EvictFile(b.fs, name, copyBytes+twinSyncBytes)
	}
	b.broken = b.broken || err != nil
	return err
}

// LastCopy returns the copy that this job's follows, as Locate names it. It may not exist.
func (s *Store) LastCopy() string { return s.lastCopy() }

// TakeTwin makes the last copy's twin the stage, if there is one and the job has staged nothing. It comes before
// any file is adopted or begun, and ReleaseTwin comes after.
func (s *Store) TakeTwin() error {
	t, twin := s.files, state.Twin.In(state.Dir(s.lastCopy()))
	_, staged, err := disk.Stat(s.fs, t.stage)
	if top, exists, _ := disk.Stat(s.fs, twin); staged || err != nil || !exists || t.published || top.Type.IsDir() == singleFile(s.layout) {
		return err
	}
	// It is weeded under a name that any later opening clears away, since a stray on the stage would pass for somebody's work.
	taken := s.path(takenTwin)
	last, _ := homeIn(state.At(s.fs, s.lastCopy())).readReceipt(state.Published) // which has every name in the twin, so that no folder need be read
	if last == nil || s.fs.Move(twin, taken) != nil {
		return nil // the job does without
	}
	t.relisted(filepath.Dir(twin)) // or else a power cut could give it back its name, with the job's writes
	t.twinInodes = make([]uint64, len(t.each))
	err = eachListed(s.fs, last.entries, t.index, func(fsys disk.FS, name string, e entry, file int, listed bool) error {
		if e.Type == 0 && listed && regular(s.layout.Files.At(file)) && s.layout.Files.Size(file) > 0 {
			if info, there, err := disk.StatIn(fsys, taken, name); !there {
				return err
			} else if info.Type == 0 {
				t.each[file].staged, t.each[file].origin = true, fromTwin
				t.twinInodes[file] = info.ID
				return nil
			}
		} else if e.Type.IsDir() && (name == "" || t.index.HasBelow(name)) {
			return nil
		}
		t.relisted(disk.Join(taken, disk.Parent(name)))
		if err := disk.RemoveAll(s.fs, disk.Join(taken, name)); !disk.Missing(err) { // its folder may be going too
			return err
		}
		return nil
	})
	if err == nil {
		err = t.sync(s.journal.File())
	}
	if _, left, _ := disk.Stat(s.fs, taken); err == nil && left {
		err = s.fs.Move(taken, t.stage)
	}
	t.named(t.stage)
	return disk.Explain(err)
}

// mirrors reports whether a twin's file is one that stands so now, or a copy of that. A repair makes a new inode, and the twin may have copied the damage.
func mirrors(twin, original disk.Info) bool {
	return twin.Type == 0 && original.Type == 0 && twin.Size == original.Size && twin.Modified == original.Modified &&
		(twin.ID == original.ID || twin.Links == 1 && cmp.Or(original.Born, original.Changed) <= twin.Changed)
}

// twinOf returns how a staged file stands, if it is the twin's copy of another, or its link to that. The caller holds opening and moving.
func (t *files) twinOf(fsys disk.FS, file int, from string, original disk.Info) (staged disk.Info, ok bool) {
	name := t.layout.Files.At(file).Name
	if t.each[file].origin != fromTwin || from != disk.Join(t.lastCopy(), name) {
		return staged, false
	} else if t.twinInodes != nil && t.twinInodes[file] == original.ID {
		return original, true
	}
	staged, _, _ = disk.StatIn(fsys, t.stage, name)
	return staged, mirrors(staged, original)
}

// BeginAsLast has a file that the job has not begun start as the last copy's file of its name, which has this size.
// It does so only if that costs no copying, because the twin has the file or the disk can clone it, and reports whether it did.
func (s *Store) BeginAsLast(fsys disk.FS, file int, size int64) (begun bool, err error) {
	t, f := s.files, s.layout.Files.At(file)
	from := disk.Join(s.lastCopy(), f.Name)
	original, exists, _ := disk.Stat(fsys, from)
	if !exists || original.Type != 0 || original.Size != size {
		return false, nil
	}
	err = t.using(file, func(name string) error {
		staged, mirrored := t.twinOf(fsys, file, from, original)
		if begun = mirrored && staged.Links == 1; !begun && !t.each[file].staged && !t.published {
			begun = t.makeRoom(file) == nil && t.clone(from, name)
		}
		if begun {
			t.each[file].staged, t.each[file].origin = true, otherOrigin
			t.each[file].cloned.Store(true)
		}
		return nil
	})
	if !begun || err != nil {
		return false, err
	}
	if t.changed(file); size != f.Size {
		h, err := t.acquire(file, true) // which sets its size
		if t.release(h); err != nil {
			return false, disk.Explain(err)
		}
	}
	return true, t.setStagedTime(file)
}

// ReleaseTwin removes the twin's files that have been neither adopted nor begun. A large one stays, since its blocks are as good as new ones.
func (s *Store) ReleaseTwin() error {
	t := s.files
	t.twinInodes = nil
	return disk.Each(s.fs, len(t.each), func(fsys disk.FS, file int) error {
		if t.each[file].origin != fromTwin {
			return nil
		}
		t.each[file].origin = otherOrigin
		if info, _ := fsys.Stat(t.stagedName(file)); info.Links == 1 && s.layout.Files.Size(file) > int64(s.layout.PieceSize()) {
			t.each[file].cloned.Store(true)
			return nil
		}
		if t.each[file].staged = false; s.layout.Packed(file) {
			t.each[file].origin = outdated
			return nil
		}
		return fsys.Remove(t.stagedName(file))
	})
}
