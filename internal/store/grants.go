package store

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// This file gives everything on the stage the access that it will have at the output (see granted.go). That is done
// just before the move, so the latest chmod counts. Until then the state folder keeps everyone else out.

// An accessPlan has a grant for each file and folder on the stage.
type accessPlan struct {
	*Store
	repair bool
	last   *standing // the copy that the stage follows, or repairs
	lastAt bool      // that copy is there
	listed sourceMode

	grants         *sorted.Map[grant] // Left is what each is to have, until apply
	pendingFolders sorted.Set         // those that lack that
	pendingFiles   []bool             // likewise, by file
	kept           []bool             // by file: it is the last copy's own, and has the access that is due
	stamping       *stamping          // of the files that have it, unless this is a repair

	lastIDs func() []uint64 // of the last copy's files, under whatever name, in order
	// withheldByID has the bits that the source has taken from those files.
	withheldByID func() map[uint64]fs.FileMode
	renames      *renames
	newFile      func() (disk.Access, error) // probeNew, once
	newFolder    func() (disk.Access, error)
	stageListed  bool // the state folder has a default list, which took the umask's place on the stage
	mu           sync.Mutex
	protected    []uint64 // those that lose their write bits, because the new copy shares them
}

// planAccess records the operator's changes to the last copy. It sets no access, since it may have to copy a file into a folder
// that is to be read-only. marks are the last survey's. The caller holds the lock of the overrides.
func (s *Store) planAccess(repair bool, marks []uint64) (p *accessPlan, err error) {
	p = &accessPlan{Store: s, repair: repair, listed: s.listedModes(), grants: newGrants(), pendingFolders: sorted.NewSet(), pendingFiles: make([]bool, s.layout.Files.Len())}
	if err := p.openLast(); err != nil {
		return nil, err
	}
	if p.kept = make([]bool, s.layout.Files.Len()); !repair {
		s.late.settle(p.last.grants, false)
		p.stamping = s.newStamping(newReceipt(s.job), false)
		p.stamping.receipt.entries.Expect(s.files.index.Len(), s.files.index.NthName)
		p.grants.Expect(s.files.index.Len(), s.files.index.NthName)
	}
	if p.lastAt || s.policy.Overrides.watchOf(p.last.out).News().Any {
		err = p.noticeLast(marks)
	}
	if err == nil && repair {
		s.late.settle(p.last.grants, true)
		err = p.separateShared()
	}
	if err != nil {
		return nil, err
	}
	if _, staged, err := disk.Stat(s.fs, s.files.stage); !staged { // as when a published copy needs no repair
		return p, err
	}
	p.indexLast()
	stateFolder, err := s.fs.Access(s.dir)
	if err != nil {
		return nil, err
	}
	p.stageListed = stateFolder.DefaultACL != ""
	p.newFile = sync.OnceValues(func() (disk.Access, error) { return p.probeNew(false) })
	p.newFolder = sync.OnceValues(func() (disk.Access, error) { return p.probeNew(true) })
	// Folders come first. The files follow in order of name, which suits the receipt.
	if err = s.eachFolder(p.addFolder); err == nil {
		err = s.eachOutput(func(fsys disk.FS, file int, f dataset.File) error {
			if top, _, placed := s.files.place(file); p.kept[file] || !placed || !regular(f) || top != s.files.stage {
				return nil
			}
			return p.addFile(fsys, file)
		})
	}
	p.lastIDs, p.withheldByID, p.renames = nil, nil, nil // they are large
	return p, err
}

// openLast reads the last copy's records.
func (p *accessPlan) openLast() error {
	last, fallBack := p.home, []state.Folder(nil)
	if !p.repair && p.lastCopy() != p.out {
		last = homeIn(state.At(p.fs, p.lastCopy()))
		last.policy = p.policy
	}
	// An agent's first version may follow a copy that 'get' made, which has overrides of its own.
	borrowed := last.out != p.out && (p.policy.Overrides == nil || filepath.Dir(last.out) != filepath.Dir(p.out))
	foreign := borrowed && p.policy.Overrides != nil && !disk.OwnsFolder(last.dir)
	if foreign {
		last.dir = p.path(state.Granted + disk.TempSuffix) // where there are no records
	} else if borrowed {
		fallBack = append(fallBack, last.folder())
	}
	rules, err := p.rules(fallBack...)
	if err != nil {
		return err
	}
	if p.last, err = last.standing(rules); err != nil {
		return err
	}
	p.last.borrowed, p.last.ofJob = borrowed, true
	if _, p.lastAt, err = disk.Stat(p.fs, last.out); !p.lastAt {
		if last.out == p.out && p.policy.Overrides == nil && !p.repair { // the output is made like any new file
			p.last.grants, p.last.unsaved = newGrants(), false
		}
		return err
	}
	if top, _ := p.last.grants.Get(""); p.repair && top.Unknown { // the receipt may be lost too
		for f := range p.output().Values() {
			for name := f.Name; name != "" && p.last.grants.SetUnless(name, grant{Unknown: true}, func(grant) bool { return true }); {
				name = disk.Parent(name)
			}
		}
	}
	return nil
}

// noticeLast brings the last copy's records up to date in memory.
func (p *accessPlan) noticeLast(marks []uint64) error {
	if !p.repair && !p.last.borrowed {
		_ = eachListed(p.fs, p.last.grants, p.files.index, func(fsys disk.FS, name string, g grant, file int, listed bool) error {
			if listed && marks[file] != 0 && name != "" {
				p.kept[file] = p.keep(fsys, file, g, marks[file])
			}
			return nil
		})
	}
	err := p.last.noticeIfInUse(scrutiny{final: true, lazily: true, only: func() func(string, grant) bool {
		find := p.files.index.Finder()
		return func(name string, _ grant) bool {
			file, listed := find(name)
			return !listed || !p.kept[file]
		}
	}})
	if p.last.rules.Changed() && !p.repair { // something else may be due now
		clear(p.kept)
		clear(p.stamping.stamped)
	}
	return err
}

// keep plans for a staged file and stamps it, if it is the last copy's own and needs no change. Most files of a later sync are such,
// and cost one look. Their access lists go unread, which is safe: a list stays with its inode, and the next notice finds it.
func (p *accessPlan) keep(fsys disk.FS, file int, g grant, mark uint64) bool {
	f := p.layout.Files.At(file)
	name, listed := f.Name, p.policy.withMode(f).Mode.Perm()
	info, found, _ := disk.StatIn(fsys, p.last.out, name)
	if found = markOf(info) == mark && found; !found || g.Unknown || g.Folder || g.ID != info.ID {
		return false
	}
	g = g.withSource(p.late.over(func(string, bool) fs.FileMode { return listed })(name, false), true)
	asLeft := info.Perm == g.Left.Perm && info.Owner == g.Left.Owner && info.Group == g.Left.Group
	if !asLeft || !g.has(g.due(name, p.last.rules.Rules)) || p.last.out != p.out && !g.ReadOnly {
		return false
	}
	p.grants.Set(name, g)
	p.stamping.add(file, name, info, withheld{})
	return true
}

// separateShared puts on the stage a copy of each published file whose access must change, and that has a name which must keep it.
func (p *accessPlan) separateShared() error {
	return eachEntry(p.fs, p.last.grants, func(fsys disk.FS, name string, g grant) error {
		next, _, differs := p.last.review(name, g, p.sourceMode)
		if !differs || g.Folder {
			return nil
		}
		file, listed := p.files.index.Find(name)
		if info, _, _ := disk.StatIn(fsys, p.out, name); !listed || !p.last.sharesBeyond(fsys, name, info, next.Source != g.Source) {
			return nil
		}
		_, err := p.ownCopy(file)
		return err
	})
}

func (p *accessPlan) indexLast() {
	p.renames = &renames{last: p.last, rules: p.last.rules.Rules, top: p.files.stage, stays: func(name string, _ grant) bool {
		file, listed := p.files.index.Find(name)
		return listed && p.kept[file]
	}}
	p.lastIDs = sync.OnceValue(func() (ids []uint64) {
		for _, g := range p.last.grants.All() {
			ids = append(ids, g.ID)
		}
		slices.Sort(ids)
		return ids
	})
	p.withheldByID = sync.OnceValue(func() map[uint64]fs.FileMode {
		byID := map[uint64]fs.FileMode{}
		for name, g := range p.last.grants.All() {
			if bits := p.last.rules.Apply(g.entry(name)).Perm &^ g.Left.Perm &^ g.Source; bits != 0 && g.Source != 0 && !g.Assumed && !g.Folder {
				byID[g.ID] = bits
			}
		}
		return byID
	})
}

// noFile stands for the number of a folder, which the dataset need not list.
const noFile = -1

// addFolder plans for a folder, if the stage has it. A receipt says only that it is one, so it is stamped at once.
func (p *accessPlan) addFolder(fsys disk.FS, name string) error {
	info, found, err := disk.StatIn(fsys, p.files.stage, name)
	if !found || !info.Type.IsDir() {
		return err
	}
	have, err := accessOf(fsys, disk.Join(p.files.stage, name), info)
	if err != nil {
		return err
	} else if file, listed := p.files.index.Find(name); listed && name != "" && p.stamping != nil {
		p.stamping.add(file, name, info, withheld{})
	} else if p.stamping != nil {
		p.stamping.receipt.entries.Set(name, entryOf(info))
	}
	_, err = p.add(fsys, noFile, name, info, have)
	return err
}

// addFile plans for one of the dataset's files, and stamps it at once if it needs no change.
func (p *accessPlan) addFile(fsys disk.FS, file int) error {
	name := p.layout.Files.At(file).Name
	info, have, found, err := accessAt(fsys, p.files.stage, name)
	if !found {
		return err
	}
	ready, err := p.add(fsys, file, name, info, have)
	if ready && p.stamping != nil {
		p.stamping.add(file, name, info, p.withheld(name))
	}
	return err
}

// add plans for one entry of the stage, after its folder. It reports whether that will be published just as info has it.
func (p *accessPlan) add(fsys disk.FS, file int, name string, info disk.Info, have disk.Access) (ready bool, err error) {
	g, err := p.handedOn(fsys, name, info, have)
	if err != nil {
		return false, err
	} else if g.Folder {
		p.renames.ways.add(name, p.last.rules.Apply(g.entry(name)))
	} else if p.lastAt && !p.repair {
		g = p.renames.limit(fsys, name, g)
	}
	g = g.withSource(p.sourceMode(name, g.Folder), true)
	due, ready := g.due(name, p.last.rules.Rules), true
	if g.Left == have && g.has(due) {
		due = have
	} else {
		g.Refused = 0
	}
	if !g.Folder && info.Links > 1 {
		if !p.mayShare(&g, &due, info, have) {
			if have, err = p.ownCopy(file); err != nil {
				return false, err
			}
			ready = false
		}
	}
	if ready = ready && due == have; file != noFile {
		p.pendingFiles[file] = !ready
	} else if !ready {
		p.pendingFolders.Add(strings.Clone(name))
	}
	g.ID, g.Left = info.ID, due
	p.grants.Set(strings.Clone(name), g)
	return ready, nil
}

// mayShare reports whether a staged file can keep its other names. Those must keep their access, and may be the user's.
// But no version may be written through another, so a file that only the last version has too becomes read-only in both.
func (p *accessPlan) mayShare(g *grant, due *disk.Access, info disk.Info, have disk.Access) bool {
	onlyInLast := func() bool {
		if p.repair || info.Links != 2 {
			return false
		} else if g.ID == info.ID {
			return true
		}
		_, found := slices.BinarySearch(p.lastIDs(), info.ID)
		return found
	}
	if p.last.out == p.out {
		return *due == have || onlyInLast() // that name is about to go
	}
	protected, shared := have, *due
	protected.Perm &^= disk.AllWrite
	if shared.Perm &^= disk.AllWrite; shared != protected || shared != have && !onlyInLast() {
		return false
	}
	if g.ReadOnly, *due = true, shared; shared != have {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.protected = append(p.protected, info.ID)
	}
	return true
}

// handedOn returns the last copy's grant for a name, or makes one from what the name's folder hands down.
func (p *accessPlan) handedOn(fsys disk.FS, name string, info disk.Info, have disk.Access) (grant, error) {
	folder := info.Type.IsDir()
	g, recorded := p.last.grants.Get(name)
	if recorded = recorded && !g.Unknown; !recorded && p.lastAt { // the user may have put something under that name
		old, a, found, err := accessAt(fsys, p.last.out, name)
		if g, recorded = (grant{Folder: old.Type.IsDir(), Base: a, Capped: true}), found; err != nil && (name == "" || unlessDenied(err) != nil) {
			return g, err
		} else if err != nil { // its folder is closed to this user, and it may be anybody's secret
			g, recorded = grant{Folder: folder, Base: have, Capped: true}, true
			g.Base.Perm, g.Base.ACL, g.Base.DefaultACL = have.Perm&^0o077, "", ""
		}
	}
	if recorded {
		if g.Base = g.Base.Succeeding(g.Folder, folder); g.Folder != folder {
			g = grant{Folder: folder, Base: g.Base, Capped: g.Capped}
			g.Base.Perm |= have.Perm & disk.OwnerWrite
		}
		return g, nil
	}
	g = grant{Folder: folder, Base: have}
	if !folder && info.Links > 1 { // it has been renamed, and brings the mode of its old name
		g.Base.Perm |= p.withheldByID()[info.ID]
	}
	if name != "" {
		parent, _ := p.grants.Get(disk.Parent(name))
		if p.stageListed && parent.Left.DefaultACL == "" && (folder || info.Links == 1) {
			if staged, _ := p.newEntry(folder); have == staged { // or else it has had its access under another name
				g.Base = p.butForStage(have, parent.Left)
			}
		}
		g.Base, g.Capped = g.Base.Within(parent.Left, folder), parent.Left.DefaultACL != ""
		g.Base.ACL = disk.BeyondMode(g.Base.ACL)
		if p.lastAt || !folder && info.Links > 1 {
			return p.asNew(name, g, parent.Left)
		}
	}
	return g, nil
}

// asNew takes from the grant of a new name whatever its entry may have been given under another, or by a Publish that was cut short.
// It gets the Base of a new entry in its folder.
// But a rename opens nothing: what the file was denied stays denied, by its Base if the overrides do not see to that.
func (p *accessPlan) asNew(name string, g grant, folder disk.Access) (grant, error) {
	base, err := p.newEntry(g.Folder)
	fresh := g
	fresh.Base = p.butForStage(base, folder).Within(folder, g.Folder)
	if fresh.Base.ACL = disk.BeyondMode(fresh.Base.ACL); err != nil || fresh == g {
		return g, err
	}
	had, gets := p.last.rules.Apply(g.entry(name)), p.last.rules.Apply(fresh.entry(name))
	if opensMore(gets, had) {
		fresh.Base = fresh.Base.Intersect(g.Base)
		fresh.Base.ACL = disk.BeyondMode(fresh.Base.ACL)
	}
	return fresh, nil
}

func (p *accessPlan) newEntry(folder bool) (disk.Access, error) {
	if folder {
		return p.newFolder()
	}
	return p.newFile()
}

// butForStage takes the access that an entry was made with on the stage. It puts the umask back, if only the stage has a default list and the entry's folder has none.
func (p *accessPlan) butForStage(made, folder disk.Access) disk.Access {
	if p.stageListed && folder.DefaultACL == "" {
		made.Perm, made.ACL = fs.ModePerm&^umask, ""
	}
	return made
}

// accessTrial is in the state folder for a moment.
const accessTrial state.Name = "access" + disk.TempSuffix

// probeNew returns the access that a file or folder gets when it is made on the stage.
func (p *accessPlan) probeNew(folder bool) (disk.Access, error) {
	var f disk.File
	trial := p.path(accessTrial)
	err := disk.RemoveAll(p.fs, trial)
	if err == nil && folder {
		err = p.fs.Mkdir(trial)
	} else if err == nil {
		if f, err = disk.Create(p.fs, trial); err == nil {
			f.Close()
		}
	}
	if err != nil {
		return disk.Access{}, disk.Explain(err)
	}
	defer p.fs.Remove(trial) // or else the next Open does
	_, a, _, err := accessAt(p.fs, trial, "")
	return a, err
}

// apply saves what was noticed in the last copy, and gives everything on the stage its access. The next sync makes that durable.
func (p *accessPlan) apply() error {
	if slices.Sort(p.protected); len(p.protected) > 0 { // first, or the change would pass for the operator's
		p.last.unsaved = true
		_, _ = rewriteGrants(p.fs, p.last.grants, func(_ disk.FS, _ string, g grant) (grant, error) {
			_, shared := slices.BinarySearch(p.protected, g.ID)
			g.ReadOnly = g.ReadOnly || shared && !g.Folder
			return g, nil
		})
	}
	if p.repair && p.grants.Empty() {
		return nil
	}
	if err := p.saveLast(); err != nil {
		return err
	}
	if err := p.setPending(); err != nil {
		return err
	} else if !p.repair {
		p.last = nil // it is large
		return p.writeGrants(state.Granting, p.grants)
	}
	for _, g := range p.grants.All() {
		if g.Folder && g.Left.Perm&disk.OwnerWrite == 0 {
			return p.last.announceMove()
		}
	}
	return nil
}

// setPending gives its access to all on the stage that lacks it. That is every file, when a version first shares them with the last.
func (p *accessPlan) setPending() error {
	set := func(fsys disk.FS, name string) error {
		g, _ := p.grants.Get(name)
		g, err := g.set(fsys, disk.Join(p.files.stage, name), g.Left)
		p.grants.Set(name, g)
		return err
	}
	if slices.Contains(p.pendingFiles, true) {
		err := disk.Each(p.fs, len(p.pendingFiles), func(fsys disk.FS, file int) error {
			if !p.pendingFiles[file] {
				return nil
			}
			p.files.regranted(file)
			return set(fsys, p.layout.Files.At(file).Name)
		})
		if err != nil {
			return err
		}
	}
	return eachEntry(p.fs, p.pendingFolders.Map, func(fsys disk.FS, name string, _ struct{}) error {
		p.files.relisted(disk.Join(p.files.stage, name))
		return set(fsys, name)
	})
}

// saveLast saves the records of the last copy, unless the stage is about to replace that.
func (p *accessPlan) saveLast() error {
	if p.lastAt && (p.last.interrupted || p.repair || p.last.out != p.out) {
		return p.last.save()
	}
	return p.last.rules.save()
}

// withheld returns what the receipt is to say of an entry.
func (p *accessPlan) withheld(name string) withheld {
	if name != "" {
		return withheld{}
	}
	g, _ := p.grants.Get(name)
	return g.closedBySource()
}

// commit follows the move, and makes the plan's grants those of the output.
func (p *accessPlan) commit() error {
	defer p.late.note(question{home: p.home, listed: p.listed})
	if !p.repair {
		if o := p.policy.Overrides; o != nil && len(o.watches) == 0 { // a first version follows no other, and so is never admitted
			_ = o.cover(p.out, p.grants.All()) // Watch reports that
		}
		if err := p.fs.Rename(p.path(state.Granting), p.path(state.Granted)); err != nil {
			return err
		}
		return disk.Fatal(p.fs.SyncDir(p.dir))
	}
	for name, g := range p.grants.All() {
		if info, exists, _ := disk.StatIn(p.fs, p.out, name); exists && info.ID == g.ID { // a folder that was there has stayed
			p.last.grants.Set(strings.Clone(name), g)
			p.last.unsaved = true
		}
	}
	if top, _ := p.last.grants.Get(""); top.Folder { // mete has moved its change time, if it put a name or a time there
		p.last.topSeen, _ = p.fs.Stat(p.out)
	}
	return p.last.follow(p.sourceMode)
}
