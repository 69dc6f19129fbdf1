package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// This file works out, for everything on the stage, the access that it will have at the output: that of what it
// replaces, or else what its folder hands down, narrowed to the source's mode. That is done just before the
// move, so the latest chmod counts. Until then the state folder keeps everyone else out.

// A grant is the access that something on the stage is to have.
type grant struct {
	path string
	disk.Access
}

// An accessPlan is made in one walk of the stage.
type accessPlan struct {
	*Store
	repair   bool
	last     home            // of the copy whose access is handed on
	receipt  *receipt        // that copy's, or an empty one
	lastIDs  map[uint64]bool // that copy's files, under whatever name
	anyNoted bool            // some of them have left it, and noteAccess has their access
	listed   map[string]int  // the dataset's entries
	folders  map[string]disk.Access

	grants   []grant
	withheld map[string]withheld
	narrowed map[uint64]narrowing // by ID, the files whose grant changes the last copy too
}

// planAccess sets no access, since it may have to copy a file into a folder that is to be read-only.
func (s *Store) planAccess(repair bool) (*accessPlan, error) {
	before := s.lastCopy()
	if repair {
		before = s.out
	}
	p := &accessPlan{Store: s, repair: repair, last: home{fs: s.fs, out: before, dir: state.Dir(before)}, lastIDs: map[uint64]bool{},
		listed: make(map[string]int, len(s.layout.Files)), folders: map[string]disk.Access{}, withheld: map[string]withheld{}, narrowed: map[uint64]narrowing{}}
	for file, f := range s.output() {
		p.listed[f.Name] = file
	}
	_, p.anyNoted, _ = disk.Stat(s.fs, p.last.path(state.TakenAccess))
	if p.receipt, _ = p.last.readReceipt(state.Published); p.receipt == nil {
		p.receipt = &receipt{}
	} else if !repair {
		for _, e := range p.receipt.entries {
			p.lastIDs[e.ID] = true
		}
	}
	return p, disk.Walk(s.fs, s.path(state.Stage), p.add)
}

// add plans for one entry of the stage, after its folder.
func (p *accessPlan) add(name string, info disk.Info) error {
	if info.Type == fs.ModeSymlink {
		return nil
	}
	path, isFolder := filepath.Join(p.path(state.Stage), name), info.Type.IsDir()
	have, err := p.fs.Access(path)
	if err != nil {
		return err
	}
	want, owed, replaced, err := p.handedOn(name, isFolder, have)
	if err != nil {
		return err
	}
	var entry dataset.File
	file, isListed := p.listed[name]
	if isListed {
		entry = p.layout.Files[file]
	} else if name == "" {
		entry = p.topFolder()
	}
	regained := owed & entry.Mode.Perm() &^ disk.AllWrite
	want.Perm, owed = fitOwed(want.Perm|needed(isFolder), owed, entry)

	known := 1 // of the file's names: this one, and any in the copy before
	if p.lastIDs[info.ID] || replaced == info.ID {
		known++
	}
	switch {
	case isFolder:
		p.folders[name] = want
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
				p.narrowed[info.ID] = narrowing{fingerprint(have), fingerprint(want)}
			}
		} else if !isListed {
			return nil
		} else if have, err = p.ownCopy(file); err != nil { // a name that may be the user's keeps its mode
			return err
		}
	}
	if owed != 0 {
		p.withheld[name] = withheld{owed, fingerprint(want)}
	}
	if want != have {
		p.grants = append(p.grants, grant{path, want})
	}
	return nil
}

// handedOn returns the access that an entry would get if the source gave no mode, the bits that
// earlier modes have withheld from it, and the ID of what it replaces, or 0.
func (p *accessPlan) handedOn(name string, isFolder bool, have disk.Access) (want disk.Access, owed fs.FileMode, replaced uint64, err error) {
	model := filepath.Join(p.last.out, name)
	old, exists, err := disk.Stat(p.fs, model)
	if err == nil && !exists && p.policy.Kept != "" {
		model = filepath.Join(p.policy.Kept, name)
		old, exists, _ = disk.Stat(p.fs, model) // it is only a guide
	}
	switch want = have; {
	case errors.Is(err, fs.ErrPermission) && !p.repair && name != "": // its folder is closed to this user, and it may be anybody's secret
		want = have.Within(p.folders[disk.Parent(name)], isFolder)
		want.Perm, want.ACL, want.DefaultACL = want.Perm&^0o077, "", ""
	case err != nil:
		return want, 0, 0, err
	case exists && old.Type&^fs.ModeDir == 0:
		if want, err = p.fs.Access(model); old.Type.IsDir() == isFolder {
			owed = p.receipt.owed(name, old, want)
		}
		return want.Succeeding(old.Type.IsDir(), isFolder), owed, old.ID, err
	case name != "":
		want = have.Within(p.folders[disk.Parent(name)], isFolder)
	}
	if p.anyNoted && !exists {
		if had, ok := p.last.notedAccess(name); ok {
			want = had.Succeeding(false, isFolder)
		}
	}
	return want, 0, 0, nil
}
