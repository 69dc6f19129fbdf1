package store

import (
	"cmp"
	"errors"
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"mete/internal/chmodwatch"
	"mete/internal/disk"
	"mete/internal/overrides"
	"mete/internal/sorted"
)

// This file compares a copy with its grants, and turns the differences into overrides.

// A scrutiny says how to take the differences.
type scrutiny struct {
	// trusted means that the copy is in use, so that a change of any kind is the operator's wish. Otherwise only a closing counts.
	trusted bool
	// final means that something may be about to be opened, so that whatever is in doubt counts as closed.
	final bool
	// elsewhere, if set, is a folder to look at in place of the copy. The grants do not change.
	elsewhere string
	// only, if set, chooses the entries to look at.
	only chooser
	// lazily means that the entries which only leaves out are looked at after all, if the rules are to change.
	lazily bool
}

// A chooser is called for each run of neighbouring names, and its result for each of those in order.
type chooser func() func(name string, g grant) bool

func where(chosen func(name string, g grant) bool) chooser {
	return func() func(string, grant) bool { return chosen }
}

// notice changes the rules and the grants in memory. Afterwards each grant's Left is what the disk has.
func (c *standing) notice(how scrutiny) error {
	allowed := sorted.NewMap(accessFormat) // for the entries that need an override
	var glimpses map[string]chmodwatch.Glimpse
	if how.elsewhere == "" {
		glimpses = c.policy.Overrides.watchOf(c.out).Glimpses()
	}
	if how.only == nil {
		how.only = where(func(string, grant) bool { return true })
	}
	lookAtRun := func(chosen bool) grantChange {
		only := how.only()
		return func(fsys disk.FS, name string, g grant) (grant, error) {
			last, glimpsed := glimpses[name]
			if (only(name, g) || glimpsed && how.lazily) != chosen {
				return g, nil
			}
			next, a, err := c.observe(fsys, how, name, g)
			if glimpsed {
				now, _, _ := disk.StatIn(fsys, c.out, name)
				a = c.closedBeforeItWent(name, g, last, now, a)
			}
			if a != nil {
				allowed.Set(strings.Clone(name), *a)
			}
			return next, err
		}
	}
	look := func(chosen bool) error {
		changed, err := rewriteGrantsInRuns(c.fs, c.grants, func() grantChange { return lookAtRun(chosen) })
		c.unsaved = c.unsaved || changed
		return err
	}
	if err := look(true); err != nil || allowed.Empty() {
		return err
	} else if how.lazily {
		if err := look(false); err != nil {
			return err
		}
	}
	before := c.rules.Snapshot()
	c.rules.Record(func(yield func(overrides.Observed) bool) {
		for name, g := range c.grants.All() {
			e := overrides.Observed{Entry: g.entry(name), Fit: g.unassumed().fit}
			if a, stated := allowed.Get(name); stated {
				// The second part keeps a rule that only the entry's ceiling has held back from opening it later.
				e.Stated = overrides.Changes(before.Apply(e.Entry), a, g.Folder).And(overrides.Changes(before.Apply(e.Uncapped()), a, g.Folder))
			}
			if !g.Unknown && !yield(e) {
				return
			}
		}
	})
	return nil
}

// noticeIfInUse is notice for a copy that is in use, and does nothing for any other. The operator may have shut one that was rejected.
func (c *standing) noticeIfInUse(how scrutiny) error {
	if o := c.policy.Overrides; o != nil && !c.borrowed && !o.InUse(c.out) {
		return nil
	}
	how.trusted = true
	return c.notice(how)
}

// observe looks at one entry. It returns its grant, and the access that the operator allows it if that may not be on record.
func (c *standing) observe(fsys disk.FS, how scrutiny, name string, g grant) (grant, *disk.Access, error) {
	info, have, found, err := accessAt(fsys, cmp.Or(how.elsewhere, c.out), name)
	if errors.Is(err, fs.ErrPermission) && name != "" || errors.Is(err, syscall.ELOOP) {
		if !how.final || how.elsewhere != "" || g.Unknown || !errors.Is(err, fs.ErrPermission) {
			return g, nil, nil
		}
		// Its folder is closed to this user, so it may have become anybody's secret.
		a := c.rules.Apply(g.entry(name))
		a.Perm, a.ACL, a.DefaultACL = a.Perm&^0o077, "", ""
		return g, &a, nil
	} else if !found {
		return g, nil, err
	}
	folder := info.Type.IsDir()
	if how.elsewhere != "" {
		if g.Unknown {
			return g, nil, nil
		} else if folder != g.Folder {
			have = have.Succeeding(folder, g.Folder)
		}
		_, a := c.weigh(name, g, g.due(name, c.rules.Rules), have, nil, false)
		return g, a, nil
	}
	seen, recorded := have, !g.Unknown && g.Folder == folder
	if !recorded {
		if g, seen, err = c.assume(how, name, info, have); err != nil {
			return g, nil, err
		}
	}
	before := g.Left
	if g.ReadOnly && g.ID == info.ID && seen.Perm&disk.AllWrite == 0 { // the next copy's Publish may have taken the write bits since
		before = readOnly(before)
	}
	due := g.due(name, c.rules.Rules)
	if !recorded || (c.rules.lost || c.borrowed) && !g.has(due) {
		before, recorded = due, false
	}
	if c.interrupted && folder && due.Perm&disk.OwnerWrite == 0 {
		seen.Perm &^= disk.OwnerWrite // mete gives that to a folder while it moves something
	}
	var allowed *disk.Access
	if seen != before {
		// Another inode may come from a backup, or from an editor, and be as open as it was long ago.
		same := recorded && g.ID == info.ID
		// If the overrides have been edited too, nothing tells which came first.
		edited := overrides.Changes(before, due, folder)
		trusted := func(f overrides.Field) bool {
			return how.trusted && (same && (!edited.Has(f) || g.Refused != 0) || !c.rules.Cover(name, f))
		}
		g, allowed = c.weigh(name, g, before, seen, trusted, same)
	}
	if name == "" {
		allowed = c.observeTop(how, g, info, seen == before && recorded, allowed)
	}
	if seen.Perm&^have.Perm != 0 { // assume has added what the source withheld
		g.Source, g.Assumed = have.Perm&fs.ModePerm, false
	} else if g.Assumed {
		g.Source = have.Perm&fs.ModePerm | needed(folder)
	}
	if have != g.Left {
		g.Refused = 0
		c.dirtied(name)
	}
	g.ID, g.Left = info.ID, have
	return g, allowed, nil
}

// observeTop finds a chmod of the top that has changed no bit. See topTouched.
func (c *standing) observeTop(how scrutiny, g grant, info disk.Info, unchanged bool, allowed *disk.Access) *disk.Access {
	a := c.rules.Apply(g.entry(""))
	closed := g.closedBySource().Bits
	if !unchanged {
		c.topSeen = info
	} else if closed != 0 && c.topTouched(info, how.final) {
		if c.topSeen = info; a.Perm&closed != 0 {
			a.Perm &= g.Left.Perm | ^fs.FileMode(0o077)
			return &a
		}
	}
	return allowed
}

// weigh takes an entry whose access has gone from before to seen, and returns what the operator now allows it. A change to a field
// that is not trusted can only close the entry, and takes nothing from its owner unless it is the same inode. trusted may be nil.
func (c *standing) weigh(name string, g grant, before, seen disk.Access, trusted func(overrides.Field) bool, same bool) (grant, *disk.Access) {
	if !g.Folder {
		seen.Perm &= fs.ModePerm
	}
	// What has changed into what is due needs no rule. It may be mete's own work, through another version's link or before a crash.
	changes := overrides.Changes(before, seen, g.Folder).Only(overrides.Changes(g.due(name, c.rules.Rules), seen, g.Folder).Has)
	if changes == (overrides.Rule{}) {
		return g, nil
	}
	was := c.rules.Apply(g.entry(name))
	taken := changes.Only(func(f overrides.Field) bool { return trusted != nil && trusted(f) })
	allowed := taken.Over(was, g.Folder)
	if taken.Has(overrides.FileMode) && g.ReadOnly {
		if g.ReadOnly = seen.Perm&disk.AllWrite == 0; g.ReadOnly {
			allowed.Perm |= was.Perm & disk.OwnerWrite
		}
	}
	if rest := changes.Only(func(f overrides.Field) bool { return !taken.Has(f) }); rest != (overrides.Rule{}) {
		most, lost := rest.Over(allowed, g.Folder), fs.FileMode(0)
		if rest.Has(overrides.FileMode) || rest.Has(overrides.FolderMode) {
			lost = before.Perm &^ seen.Perm & fs.ModePerm
			most.Perm = allowed.Perm &^ lost
		}
		if allowed = narrowed(allowed, most); same {
			allowed.Perm &^= lost
		}
	}
	if allowed == was {
		return g, nil
	}
	return g, &allowed
}

// narrowed is Intersect in the form that a grant has.
func narrowed(a, most disk.Access) disk.Access {
	a = a.Intersect(most)
	a.ACL = disk.BeyondMode(a.ACL)
	return a
}

// assume makes a grant for an entry that has none. It also returns the access that the entry would have but for the source's mode, as
// far as an earlier release's receipt tells. Whatever that lacks of a new file's access is then taken for the operator's doing.
func (c *standing) assume(how scrutiny, name string, info disk.Info, have disk.Access) (grant, disk.Access, error) {
	plain, err := c.plain()
	if err != nil {
		return grant{Unknown: true}, have, err
	}
	g := grant{Folder: info.Type.IsDir(), Base: plain(info.Type.IsDir()), Assumed: true}
	g.ReadOnly = !g.Folder && info.Links > 1 && have.Perm&disk.AllWrite == 0
	if r := c.receipt(); r != nil {
		have.Perm |= r.owed(name, info, have)
	}
	if !g.Folder && have.Perm&disk.OwnerExec != 0 { // it is a program
		g.Source = fs.ModePerm
	}
	if how.trusted { // it may have been made under another umask
		g.Base.Perm |= have.Perm & fs.ModePerm
	}
	return g, have, nil
}

// umask is read before anything else runs, since the only portable way to read it is to set it.
var umask = func() fs.FileMode {
	mask := syscall.Umask(0o077)
	syscall.Umask(mask)
	return fs.FileMode(mask)
}()

// plainAccess returns a function that gives the access of a file or folder that is made in the state folder.
func (h home) plainAccess() (func(folder bool) disk.Access, error) {
	dir, err := h.fs.Access(h.dir)
	if disk.Missing(err) { // the copy is not mete's
		dir, err = disk.Access{Owner: syscall.Geteuid(), Group: syscall.Getegid()}, nil
	}
	return func(folder bool) disk.Access {
		a := disk.Access{Perm: fs.ModePerm &^ umask, Owner: dir.Owner, Group: dir.Group}.Within(dir, folder)
		a.ACL = disk.BeyondMode(a.ACL)
		return a
	}, err
}

// noticeAndSave is notice for a caller who will change nothing on the disk.
func (c *standing) noticeAndSave(how scrutiny) error {
	if err := c.notice(how); err != nil {
		return err
	}
	return c.save()
}

// noting keeps two repairs from writing the overrides at once.
var noting sync.Mutex

// noteAccess durably records any change to a published file that is about to leave the output for a repair.
func (t *files) noteAccess(name string) error {
	defer t.policy.Overrides.lock()()
	noting.Lock()
	defer noting.Unlock()
	rules, err := t.rules()
	if err != nil {
		return err
	}
	c, err := t.standing(rules)
	if err != nil {
		return err
	}
	if err := c.noticeIfInUse(scrutiny{only: where(func(other string, _ grant) bool { return other == name })}); err != nil {
		return err
	}
	if parent, _, _ := disk.StatIn(t.fs, t.out, disk.Parent(name)); name != "" && parent.Perm&disk.OwnerWrite == 0 {
		if err := c.announceMove(); err != nil {
			return err
		}
	}
	return rules.save()
}
