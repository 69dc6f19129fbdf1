package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// A standing copy is a published one, with the records of its access. This file gives it the access that is due, in place.
type standing struct {
	home
	rules  *rulesFile
	grants *sorted.Map[grant]
	// borrowed means that the copy follows another overrides file, so that its grants are only read.
	borrowed bool
	// ofJob means that follow is given all the source's modes, and not only the policy's.
	ofJob bool
	// interrupted means that a move was cut short, and may have left a read-only folder writable.
	interrupted bool

	unsaved bool       // the table on the disk is not grants
	dirty   sorted.Set // the names whose access must be durable before that table says so
	topSeen disk.Info  // the top as it stood when its access was last seen to, if that is news to the receipt

	receipt   func() *receipt // nil if there is none
	plain     func() (func(folder bool) disk.Access, error)
	others    func() []string // the other copies that follow the same overrides
	replacing sync.Mutex      // held to put another inode in a file's place

	trees atomic.Pointer[[]string] // as ownTrees last found them
}

// standing reads the grants of the copy at the output.
func (h home) standing(rules *rulesFile) (c *standing, err error) {
	c = &standing{home: h, rules: rules, dirty: sorted.NewSet(), plain: sync.OnceValues(h.plainAccess)}
	c.receipt = sync.OnceValue(func() *receipt {
		r, _ := h.currentReceipt()
		return r
	})
	c.others = sync.OnceValue(func() []string {
		if h.policy.Overrides == nil {
			return nil
		}
		return slices.DeleteFunc(h.policy.Overrides.Copies(), func(other string) bool { return other == h.out })
	})
	if _, c.interrupted, err = disk.Stat(h.fs, h.path(state.Granting)); err != nil {
		return nil, err
	} else if c.interrupted {
		if c.grants, err = h.arrivedGrants(); err != nil {
			return nil, err
		}
	}
	if c.unsaved = c.grants != nil; c.grants == nil {
		c.grants, err = h.readGrants(state.Granted)
	}
	if c.grants == nil {
		c.grants = unknownGrants(c.receipt())
	}
	return c, err
}

// arrivedGrants returns the table of a Publish that was cut short after its move, or nil.
func (h home) arrivedGrants() (*sorted.Map[grant], error) {
	grants, err := h.readGrants(state.Granting)
	if grants == nil {
		return nil, err
	}
	g, _ := grants.Get("")
	if top, exists, err := disk.Stat(h.fs, h.out); !exists || top.ID != g.ID {
		return nil, err
	}
	return grants, nil
}

// announceMove comes before anything is moved in or out of the copy's read-only folders, which must be made writable for that.
func (c *standing) announceMove() error {
	if _, announced, err := disk.Stat(c.fs, c.path(state.Granting)); announced || err != nil {
		return err
	}
	return disk.WriteFile(c.fs, c.path(state.Granting), nil)
}

func (c *standing) dirtied(name string) { c.dirty.Add(strings.Clone(name)) }

// save writes the overrides, and then the grants.
func (c *standing) save() error {
	if err := c.rules.save(); err != nil || c.borrowed {
		return err
	}
	if _, exists, err := disk.Stat(c.fs, c.dir); !exists {
		return err
	}
	if g, _ := c.grants.Get(""); c.topSeen != (disk.Info{}) {
		now, _ := c.fs.Stat(c.out)
		c.restampTop(g.closedBySource(), c.topSeen, now)
		c.topSeen = disk.Info{}
	}
	if !c.unsaved {
		return nil
	}
	// If a power cut undid a chmod that the table has, that would pass for the operator's opening of the file.
	if err := c.syncDirty(); err != nil {
		return err
	}
	err := c.writeGrants(state.Granted, c.grants)
	c.unsaved = err != nil
	return disk.UnlessFull(err) // the old table opens nothing
}

// syncEach is the most names that are synced one by one, if the whole disk can be.
const syncEach = 64

func (c *standing) syncDirty() error {
	dirty := c.dirty
	c.dirty = sorted.NewSet()
	if dirty.Len() > syncEach && disk.SyncAllIsQuicker(c.fs, c.out, dirty.Len()) {
		if f, err := c.fs.OpenFile(c.path(state.Published), os.O_RDONLY); err == nil {
			defer f.Close()
			if err := f.SyncAll(); !errors.Is(err, errors.ErrUnsupported) {
				return disk.Fatal(err)
			}
		}
	}
	return eachEntry(c.fs, dirty.Map, func(fsys disk.FS, name string, _ struct{}) error {
		if err := fsys.SyncDir(disk.Join(c.out, name)); !disk.Missing(err) && !errors.Is(err, fs.ErrPermission) {
			return disk.Fatal(err)
		}
		return nil
	})
}

// follow comes after notice. It gives every entry the access that is due, and saves the records. If modes is not nil, it has the source's
// modes of today, and an entry that the operator has opened further than those is closed again.
func (c *standing) follow(modes sourceMode) error {
	unrecorded := c.rules.save()
	if unrecorded != nil && !disk.Full(unrecorded) {
		return unrecorded
	}
	adjust := func(fsys disk.FS, name string, g grant) (grant, error) {
		next, due, differs := c.review(name, g, modes)
		if name == "" && next.Source != g.Source && c.topSeen == (disk.Info{}) {
			c.topSeen, _ = fsys.Stat(c.out)
		}
		if !differs {
			return next, nil
		}
		next, err := c.change(fsys, name, next, due, next.Source != g.Source)
		if errors.Is(err, fs.ErrPermission) && (modes == nil || g.Left.Perm&^due.Perm == 0) { // it may be another user's
			return g, nil
		}
		return next, err
	}
	// A top that is to be opened goes last, since it may be all that has kept others from what is now closed.
	top, _ := c.grants.Get("")
	_, due, differs := c.review("", top, modes)
	opens := differs && top.Folder && due.Perm&^top.Left.Perm&0o077 != 0
	changed, err := rewriteGrants(c.fs, c.grants, func(fsys disk.FS, name string, g grant) (grant, error) {
		if name == "" && opens {
			return g, nil
		}
		return adjust(fsys, name, g)
	})
	if err == nil && opens {
		if top, err = adjust(c.fs, "", top); err == nil {
			c.grants.Set("", top)
			changed = true
		}
	}
	if c.unsaved = c.unsaved || changed; unrecorded != nil { // the old table lets the next run notice the same again
		return err
	}
	if err = cmp.Or(err, c.save()); err != nil || c.unsaved {
		return err
	}
	if _, announced, _ := disk.Stat(c.fs, c.path(state.Granting)); announced {
		c.interrupted = false
		return c.folder().Remove(state.Granting)
	}
	return nil
}

// review returns an entry's grant with the source's mode of today, the access that is due, and whether the entry must be given that.
func (c *standing) review(name string, g grant, modes sourceMode) (next grant, due disk.Access, differs bool) {
	if g.Unknown {
		return g, due, false
	} else if modes != nil {
		g = g.withSource(modes(name, g.Folder), c.ofJob)
	}
	due = g.due(name, c.rules.Rules)
	asAllowed := c.rules.Apply(g.entry(name))
	if g.ReadOnly {
		asAllowed.Perm &^= disk.AllWrite
	}
	return g, due, !g.has(due) && (g.Left != asAllowed || modes != nil && !fits(g.Left.Perm, g.source()))
}

// change gives an entry an access, unless somebody has changed it since notice. bySource means that the other copies are not to follow.
func (c *standing) change(fsys disk.FS, name string, g grant, due disk.Access, bySource bool) (grant, error) {
	info, have, found, err := accessAt(fsys, c.out, name)
	if !found || info.ID != g.ID || have != g.Left {
		return g, err
	}
	if name == "" && c.topSeen == (disk.Info{}) {
		c.topSeen = info
	}
	if c.sharesBeyond(fsys, name, info, bySource) { // on a full disk the other names change too
		if err := disk.UnlessFull(c.unshare(name, info, due)); err != nil {
			return g, err
		}
	}
	c.dirtied(name)
	return g.set(fsys, disk.Join(c.out, name), due)
}

// sharesBeyond reports whether a file has a name whose access must stay as it is, such as one in the user's backup.
func (c *standing) sharesBeyond(fsys disk.FS, name string, info disk.Info, bySource bool) bool {
	if info.Type != 0 || info.Links <= 1 {
		return false
	} else if bySource {
		return true
	}
	haveAll := func(trees []string) bool {
		names := 0
		for i := 0; i < len(trees) && names < info.Links; i++ {
			if other, _, _ := disk.StatIn(fsys, trees[i], name); other.ID == info.ID {
				names++
			}
		}
		return names == info.Links
	}
	if known := c.trees.Load(); known != nil && haveAll(*known) {
		return false
	}
	trees := c.ownTrees() // a job may have begun since
	c.trees.Store(&trees)
	return !haveAll(trees)
}

// ownTrees lists the trees in which mete may have a name for a file of this copy: each copy that follows the overrides, its twin, and the stages of its jobs.
func (c *standing) ownTrees() []string {
	copies := []string{c.out}
	if o := c.policy.Overrides; o != nil {
		copies = append(copies, slices.DeleteFunc(o.Copies(), func(other string) bool { return other == c.out })...)
	}
	trees := slices.Clone(copies)
	for _, name := range []state.Name{state.PartialTwin, state.Twin, takenTwin, state.Stage} { // in the order in which a twin has them
		for _, out := range copies {
			trees = append(trees, name.In(state.Dir(out)))
		}
	}
	for _, out := range copies {
		jobs, _ := homeIn(state.At(c.fs, out)).archived() // a name that is not found only has its file copied
		for _, j := range jobs {
			trees = append(trees, state.StagePath(j.Out))
		}
	}
	return trees
}

// unshare gives a file an inode of its own.
func (c *standing) unshare(name string, info disk.Info, a disk.Access) error {
	c.replacing.Lock()
	defer c.replacing.Unlock()
	path := disk.Join(c.out, name)
	folder, err := c.fs.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if name != "" && folder.Perm&disk.OwnerWrite == 0 {
		if err := c.announceMove(); err != nil {
			return err
		}
		defer c.fs.Unprotect(filepath.Dir(path))()
	}
	next := c.path("unshared" + disk.TempSuffix)
	err = c.keepingHolds(name, func() error {
		return disk.Replace(c.fs, path, next, func(to disk.File) error {
			return cmp.Or(disk.CopyInto(c.fs, to, path), c.fs.SetTime(next, info.Modified), c.fs.SetAccess(next, a))
		})
	})
	if name == "" {
		return err
	}
	return cmp.Or(err, c.fs.SetTime(filepath.Dir(path), folder.Modified))
}

// closeLikewise narrows a copy that is not in use to what the overrides allow. It opens nothing, since
// that copy may hold what a later release has withdrawn. A file that the two share has been seen to.
func (c *standing) closeLikewise(out string) error {
	idle, err := c.policy.Overrides.open(out, Policy{})
	if idle == nil {
		return err
	}
	idle.limitAsIn(c, c.rules.Rules)
	changed, err := rewriteGrants(idle.fs, idle.grants, func(fsys disk.FS, name string, g grant) (grant, error) {
		if g.Unknown {
			return g, c.closeUnrecorded(fsys, idle, name)
		}
		due := g.due(name, c.rules.Rules)
		closed := func(a disk.Access) disk.Access { return closedTo(a, due) }
		if g.has(due) || closed(g.Left) == g.Left {
			if inUse, _ := c.grants.Get(name); !g.ReadOnly || inUse.ID == g.ID { // any other may have been opened through a copy that was in use briefly
				return g, nil
			}
		}
		info, have, found, err := accessAt(fsys, idle.out, name)
		if inUse, _, _ := disk.StatIn(fsys, c.out, name); !found || inUse.ID == info.ID || closed(have) == have {
			if found && have != g.Left && (have == due || have == closed(g.Left)) {
				g.Left = have
				idle.dirtied(name)
			}
			return g, unlessDenied(err)
		}
		next := g
		next.ID, next.Left = info.ID, have
		if next, err = idle.change(fsys, name, next, closed(have), false); err != nil || closedTo(g.Left, have) != g.Left { // Admit must still see that closing
			return g, unlessDenied(err)
		}
		return next, nil
	})
	idle.unsaved = idle.unsaved || changed
	return cmp.Or(err, idle.save())
}

// closedTo returns an idle copy's access without whatever due does not allow. It lets in no new group or user.
func closedTo(a, due disk.Access) disk.Access {
	a.Owner, a.Perm = due.Owner, a.Perm&(due.Perm|^fs.ModePerm)
	return narrowed(a, due)
}

// closeUnrecorded narrows an entry of an idle copy whose access is not on record, as in a version that an earlier release made.
// The entry stays unrecorded, so that Admit still finds whatever the operator has closed there.
func (c *standing) closeUnrecorded(fsys disk.FS, idle *standing, name string) error {
	info, have, found, err := accessAt(fsys, idle.out, name)
	if inUse, _ := c.grants.Get(name); !found || inUse.ID == info.ID {
		return unlessDenied(err)
	}
	g := grant{Folder: info.Type.IsDir(), Base: have, ID: info.ID, Left: have}
	if closed := closedTo(have, c.rules.Apply(g.entry(name))); closed != have {
		_, err = idle.change(fsys, name, g, closed, false)
	}
	return unlessDenied(err)
}

func unlessDenied(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// refit mends the times of a published output.
func (s *Store) refit() error {
	if !s.files.misfitting.Load() {
		return nil
	}
	mistimed := errors.New("a file has another time than the source's")
	err := s.eachOutput(func(fsys disk.FS, _ int, f dataset.File) error {
		if info, exists, _ := disk.StatIn(fsys, s.out, f.Name); exists && regular(f) && info.Type == 0 && info.Links <= 1 && !hasTime(info, f) {
			return mistimed
		}
		return nil
	})
	if errors.Is(err, mistimed) {
		return s.unlessHeld(s.retimeOutput)
	}
	return err
}
