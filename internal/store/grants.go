package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// This file works out, for everything on the stage, the access that it will have at the output: that of what it
// replaces, or else what its folder hands down, narrowed to the source's mode. That is done just before the
// move, so the latest chmod counts. Until then the state folder keeps everyone else out.

// A grant is the access that something on the stage is to have.
type grant struct {
	disk.Access
	differs  bool // from what it has
	withheld withheld
}

func grantFormat(c *sorted.Coder, g, before *grant) {
	sorted.Number(c, &g.Perm, before.Perm)
	sorted.Number(c, &g.Owner, before.Owner)
	sorted.Number(c, &g.Group, before.Group)
	c.Text(&g.ACL, before.ACL)
	c.Text(&g.DefaultACL, before.DefaultACL)
	c.Flag(&g.differs)
	sorted.Number(c, &g.withheld.Bits, before.withheld.Bits)
	sorted.Number(c, &g.withheld.Left, before.withheld.Left)
}

// An accessPlan has a grant for whatever on the stage needs one.
type accessPlan struct {
	*Store
	repair   bool
	last     home            // of the copy whose access is handed on
	receipt  *receipt        // those of that copy's entries from which something is withheld
	lastIDs  func() []uint64 // that copy's files, under whatever name, in order
	anyNoted bool            // some of them have left it, and noteAccess has their access
	lastGone bool            // there is no such copy

	grants   *sorted.Map[grant] // for every folder, and each file whose access differs or is withheld
	mu       sync.Mutex
	narrowed changeLog // the files whose grant changes the last copy too
}

// planAccess sets no access, since it may have to copy a file into a folder that is to be read-only.
func (s *Store) planAccess(repair bool) (*accessPlan, error) {
	before := s.lastCopy()
	if repair {
		before = s.out
	}
	p := &accessPlan{Store: s, repair: repair, last: home{fs: s.fs, out: before, dir: state.Dir(before)}, grants: sorted.NewMap(grantFormat)}
	if _, staged, err := disk.Stat(s.fs, s.files.stage); !staged { // as when a published copy needs no repair
		return p, err
	}
	_, err := s.fs.Stat(before)
	p.lastGone = disk.Missing(err)
	_, p.anyNoted, _ = disk.Stat(s.fs, p.last.path(state.TakenAccess))
	p.receipt = newReceipt(dataset.Hash{})
	if r, _ := p.last.readReceipt(state.Published); r != nil {
		_ = eachEntry(s.fs, r.entries, func(_ disk.FS, name string, e entry) error {
			if e.Withheld.Bits != 0 {
				p.receipt.entries.Set(strings.Clone(name), e)
			}
			return nil
		})
	}
	p.lastIDs = sync.OnceValue(func() (ids []uint64) {
		if r, _ := p.last.readReceipt(state.Published); r != nil {
			for _, e := range r.entries.All() {
				ids = append(ids, e.ID)
			}
		}
		slices.Sort(ids)
		return ids
	})
	// Folders come first. The files follow in order of name, which suits the receipt.
	err = disk.WalkNames(s.fs, s.files.stage, func(fsys disk.FS, name string, info disk.Info) error {
		if info.Type != 0 {
			return p.add(fsys, name, info)
		} else if !s.files.index.Has(name) {
			return p.addFile(fsys, name)
		}
		return nil
	})
	if err == nil {
		err = s.eachOutput(func(fsys disk.FS, file int, f dataset.File) error {
			if top, _, placed := s.files.place(file); !placed || !regular(f) || top != s.files.stage {
				return nil
			}
			return p.addFile(fsys, f.Name)
		})
	}
	p.receipt, p.lastIDs = nil, nil // they are large
	return p, err
}

// inLastCopy reports whether a file of a new copy is also in the one before.
func (p *accessPlan) inLastCopy(id uint64) bool {
	if p.repair {
		return false
	}
	_, found := slices.BinarySearch(p.lastIDs(), id)
	return found
}

// apply gives everything on the stage its access. The next sync makes that durable.
func (p *accessPlan) apply() error {
	return eachEntry(p.fs, p.grants, func(fsys disk.FS, name string, g grant) error {
		if !g.differs {
			return nil
		}
		path := disk.Join(p.files.stage, name)
		p.files.relisted(path)
		return fsys.SetAccess(path, g.Access)
	})
}

// withheld returns what the source's mode has taken from an entry.
func (p *accessPlan) withheld(name string) withheld {
	g, _ := p.grants.Get(name)
	return g.withheld
}

// folderOf returns the access that an entry's folder is to have.
func (p *accessPlan) folderOf(name string) disk.Access {
	g, _ := p.grants.Get(disk.Parent(name))
	return g.Access
}

func (p *accessPlan) addFile(fsys disk.FS, name string) error {
	info, exists, err := disk.StatIn(fsys, p.files.stage, name)
	if !exists {
		return err
	}
	return p.add(fsys, name, info)
}

// add plans for one entry of the stage, after its folder.
func (p *accessPlan) add(fsys disk.FS, name string, info disk.Info) error {
	if info.Type == fs.ModeSymlink {
		return nil
	}
	path, isFolder := disk.Join(p.files.stage, name), info.Type.IsDir()
	have, err := disk.AccessOf(fsys, path, info)
	if err != nil {
		return err
	}
	want, owed, replaced, err := p.handedOn(fsys, name, info, have)
	if err != nil {
		return err
	}
	var entry dataset.File
	file, isListed := p.files.index.Find(name)
	if isListed {
		entry = p.layout.Files[file]
	} else if name == "" {
		entry = p.topFolder()
	}
	regained := owed & entry.Mode.Perm() &^ disk.AllWrite
	want.Perm, owed = fitOwed(want.Perm|needed(isFolder), owed, entry)

	known := 1 // of the file's names: this one, and any in the copy before
	if replaced == info.ID || !isFolder && info.Links > 1 && p.inLastCopy(info.ID) {
		known++
	}
	switch {
	case isFolder:
	case info.Links <= 1 || info.Links == known && p.last.out == p.out: // the other name is about to go
	default:
		// The file is shared. It must not be opened up, nor an agent's other versions be written through this one.
		shared := have
		if shared.Perm &= want.Perm; p.last.out != p.out {
			shared.Perm &^= disk.AllWrite
		}
		sameUsers := have.Owner == want.Owner && have.Group == want.Group && disk.BeyondMode(have.ACL) == disk.BeyondMode(want.ACL)
		if sameUsers && fits(shared.Perm, entry) && regained&^shared.Perm == 0 && (shared == have || info.Links == known) {
			if want = shared; want != have {
				narrowing := inodeChange{info.ID, fingerprint(have), fingerprint(want)}
				p.mu.Lock()
				p.narrowed.add(narrowing)
				p.mu.Unlock()
			}
		} else if !isListed {
			return nil
		} else if have, err = p.ownCopy(file); err != nil { // a name that may be the user's keeps its mode
			return err
		}
	}
	g := grant{Access: want, differs: want != have}
	if owed != 0 {
		g.withheld = withheld{owed, fingerprint(want)}
	}
	if isFolder || g.differs || owed != 0 {
		p.grants.Set(name, g)
	}
	return nil
}

// handedOn returns the access that an entry would get if the source gave no mode, the bits that
// earlier modes have withheld from it, and the ID of what it replaces, or 0.
func (p *accessPlan) handedOn(fsys disk.FS, name string, info disk.Info, have disk.Access) (want disk.Access, owed fs.FileMode, replaced uint64, err error) {
	model, isFolder := p.last.out, info.Type.IsDir()
	old, exists := disk.Info{}, false
	if !p.lastGone {
		old, exists, err = disk.StatIn(fsys, model, name)
	}
	if err == nil && !exists && p.policy.Kept != "" {
		model = p.policy.Kept
		old, exists, _ = disk.StatIn(fsys, model, name) // it is only a guide
	}
	switch want = have; {
	case errors.Is(err, fs.ErrPermission) && !p.repair && name != "": // its folder is closed to this user, and it may be anybody's secret
		want = have.Within(p.folderOf(name), isFolder)
		want.Perm, want.ACL, want.DefaultACL = want.Perm&^0o077, "", ""
	case err != nil:
		return want, 0, 0, err
	case exists && old.Type&^fs.ModeDir == 0:
		if old != info || isFolder { // or else the two are one file
			want, err = disk.AccessOf(fsys, disk.Join(model, name), old)
		}
		if old.Type.IsDir() == isFolder {
			owed = p.receipt.owed(name, old, want)
		}
		return want.Succeeding(old.Type.IsDir(), isFolder), owed, old.ID, err
	case name != "":
		want = have.Within(p.folderOf(name), isFolder)
	}
	if p.anyNoted && !exists {
		if had, ok := p.last.notedAccess(name); ok {
			want = had.Succeeding(false, isFolder)
		}
	}
	return want, 0, 0, nil
}
