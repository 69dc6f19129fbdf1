package store

import (
	"errors"
	"io/fs"
	"slices"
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
	repair       bool
	last         home                       // of the copy whose access is handed on
	receipt      *receipt                   // those of that copy's entries from which something is withheld
	lastIDs      func() []uint64            // that copy's files, under whatever name, in order
	withheldByID func() map[uint64]withheld // of the files in receipt
	anyOwed      bool                       // receipt has some entry
	anyNoted     bool                       // some of them have left it, and noteAccess has their access
	lastGone     bool                       // there is no such copy

	keptReceipt *receipt // as receipt, for Policy.Kept

	grants   *sorted.Map[grant] // for every folder, and each file whose access differs or is withheld
	stamping *stamping          // of the files that need no grant, unless this is a repair
	mu       sync.Mutex
	narrowed changeLog // the files whose grant changes another version too, if that is owed anything
}

// planAccess sets no access, since it may have to copy a file into a folder that is to be read-only. marks are the last survey's.
func (s *Store) planAccess(repair bool, marks []uint64) (*accessPlan, error) {
	before := s.lastCopy()
	if repair {
		before = s.out
	}
	p := &accessPlan{Store: s, repair: repair, last: home{fs: s.fs, out: before, dir: state.Dir(before)}, grants: sorted.NewMap(grantFormat)}
	if !repair {
		p.stamping = s.newStamping(newReceipt(s.job), false)
		p.stamping.receipt.entries.Expect(s.files.index.Len(), s.files.index.NthName)
	}
	if _, staged, err := disk.Stat(s.fs, s.files.stage); !staged { // as when a published copy needs no repair
		return p, err
	}
	_, err := s.fs.Stat(before)
	p.lastGone = disk.Missing(err)
	_, p.anyNoted, _ = disk.Stat(s.fs, p.last.path(state.TakenAccess))
	p.receipt = p.last.withheldEntries()
	if s.policy.Kept != "" {
		p.keptReceipt = homeIn(state.At(s.fs, s.policy.Kept)).withheldEntries()
	}
	p.anyOwed = !p.receipt.entries.Empty()
	p.withheldByID = sync.OnceValue(func() map[uint64]withheld {
		byID := map[uint64]withheld{}
		for _, e := range p.receipt.entries.All() {
			byID[e.ID] = e.Withheld
		}
		return byID
	})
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
		var err error
		file, listed := s.files.index.Find(name)
		if !listed {
			file = unlisted
		}
		if info.Type != 0 {
			_, err = p.add(fsys, file, name, info)
		} else if !listed {
			_, _, err = p.addFile(fsys, file, name)
		}
		return err
	})
	if err == nil {
		err = s.eachOutput(func(fsys disk.FS, file int, f dataset.File) error {
			if top, _, placed := s.files.place(file); !placed || !regular(f) || top != s.files.stage {
				return nil
			}
			return p.addListed(fsys, file, marks[file])
		})
	}
	p.receipt, p.keptReceipt, p.lastIDs, p.withheldByID = nil, nil, nil, nil // they are large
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

// unlisted stands for the number of a file that the dataset does not have.
const unlisted = -1

// addListed plans for one of the dataset's files, and stamps it at once if it needs no grant.
// Most files of a later night are the last copy's own, and cost one look.
func (p *accessPlan) addListed(fsys disk.FS, file int, mark uint64) (err error) {
	f, info, ready := &p.layout.Files[file], disk.Info{}, false
	if mark != 0 {
		info, ready, _ = disk.StatIn(fsys, p.last.out, f.Name) // add deals with any error
		ready = ready && markOf(info) == mark && p.keepsAccess(f, info.Perm)
	}
	if !ready {
		info, ready, err = p.addFile(fsys, file, f.Name)
	}
	if ready && p.stamping != nil {
		p.stamping.add(file, f.Name, info, withheld{})
	}
	return err
}

// keepsAccess reports true only if add would give no grant to a file that replaces itself, whatever its access list.
func (p *accessPlan) keepsAccess(f *dataset.File, perm fs.FileMode) bool {
	return perm == perm&fs.ModePerm|needed(false) && fits(perm, *f) && (p.last.out == p.out || perm&disk.AllWrite == 0) &&
		(!p.anyOwed || p.receipt.entry(f.Name).Withheld.Bits == 0)
}

// addFile is add for a file that has yet to be looked at.
func (p *accessPlan) addFile(fsys disk.FS, file int, name string) (info disk.Info, ready bool, err error) {
	info, exists, err := disk.StatIn(fsys, p.files.stage, name)
	if exists {
		ready, err = p.add(fsys, file, name, info)
	}
	return info, ready, err
}

// add plans for one entry of the stage, after its folder. It reports whether that is a file which will be published just as info has it.
func (p *accessPlan) add(fsys disk.FS, file int, name string, info disk.Info) (ready bool, err error) {
	if info.Type == fs.ModeSymlink {
		return false, nil
	}
	path, isFolder := disk.Join(p.files.stage, name), info.Type.IsDir()
	have, err := disk.AccessOf(fsys, path, info)
	if err != nil {
		return false, err
	}
	want, owed, replaced, err := p.handedOn(fsys, name, info, have)
	if err != nil {
		return false, err
	}
	if name == "" && p.policy.LostAccess != nil {
		if lost, ok := p.policy.LostAccess(isFolder); ok && replaced == 0 {
			want = lost
		} else if ok { // either it or the other model may have been closed last
			want = want.Intersect(lost)
		}
	}
	entry, isListed, copied := dataset.File{Name: name, Mode: info.Type}, file != unlisted, false
	if isListed {
		entry = p.layout.Files[file]
	}
	entry = p.policy.withMode(entry)
	regains := regained(owed, entry)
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
		sameUsers := have.Owner == want.Owner && have.SameUsers(want)
		if sameUsers && fits(shared.Perm, entry) && regains&^shared.Perm == 0 && (shared == have || info.Links == known) {
			if want = shared; want != have && p.anyOwed && p.last.out != p.out {
				narrowing := inodeChange{info.ID, fingerprint(have), fingerprint(want)}
				p.mu.Lock()
				p.narrowed.add(narrowing)
				p.mu.Unlock()
			}
		} else if !isListed {
			return false, nil
		} else if have, err = p.ownCopy(file); err != nil { // a name that may be the user's keeps its mode
			return false, err
		} else {
			copied = true
		}
	}
	g := grant{Access: want, differs: want != have, withheld: withholding(owed, want)}
	if isFolder || g.differs || owed != 0 {
		p.grants.Set(name, g)
		return false, nil
	}
	return !copied, nil
}

// handedOn returns the access that an entry would get if the source gave no mode, the bits that
// earlier modes have withheld from it, and the ID of what it replaces, or 0.
func (p *accessPlan) handedOn(fsys disk.FS, name string, info disk.Info, have disk.Access) (want disk.Access, owed fs.FileMode, replaced uint64, err error) {
	model, owing, isFolder := p.last.out, p.receipt, info.Type.IsDir()
	old, exists := disk.Info{}, false
	if !p.lastGone {
		old, exists, err = disk.StatIn(fsys, model, name)
	}
	if err == nil && !exists && p.policy.Kept != "" {
		model, owing = p.policy.Kept, p.keptReceipt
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
		if owed = owing.owed(name, old, want); old.Type.IsDir() != isFolder {
			widest := disk.Access{Perm: want.Perm | owed}.Succeeding(!isFolder, isFolder)
			owed = widest.Perm &^ want.Succeeding(!isFolder, isFolder).Perm
			if isFolder { // the file may be read-only only because versions have shared it
				want.Perm |= have.Perm & disk.OwnerWrite
			}
		}
		return want.Succeeding(old.Type.IsDir(), isFolder), owed, old.ID, err
	case name != "":
		want = have.Within(p.folderOf(name), isFolder)
		if !isFolder && info.Links > 1 && p.anyOwed { // it has been renamed, and brings the mode of its old name
			widest := have
			widest.Perm |= p.withheldByID()[info.ID].from(have)
			owed = widest.Within(p.folderOf(name), false).Perm &^ want.Perm
		}
	}
	if p.anyNoted && !exists {
		if had, ok := p.last.notedAccess(name); ok {
			want = had.Succeeding(false, isFolder)
		}
	}
	return want, owed, 0, nil
}
