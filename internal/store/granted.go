package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/overrides"
	"mete/internal/sorted"
	"mete/internal/state"
)

// The access of each file and folder follows from records, and from nothing else:
//
//	access = the source's mode, narrowing the operator's overrides, laid over what its folder handed down
//
// Each copy has a table of grants, which says what went into that and what mete left on the disk. Whatever differs from
// the table is the operator's doing, and becomes an override (notice.go). Overrides are saved first, then the disk
// is changed, and the table is saved last. After a crash the disk so differs from the table only as the records demand.

// A grant is one entry of that table. Its access lists are as disk.BeyondMode returns them.
type grant struct {
	Folder bool
	// Base is what the umask and its folder gave to the name when that first appeared. Later copies keep it.
	Base   disk.Access
	Capped bool // see overrides.Entry
	// Source is the last mode that the source gave, or 0.
	Source fs.FileMode
	// Assumed means that the source's mode is not on record. Source is then the entry's own mode, so that no rule opens it too far.
	Assumed bool
	// ReadOnly marks a file that has lost its write bits because versions share it. Its successors stay read-only.
	ReadOnly bool

	ID   uint64      // of the inode
	Left disk.Access // as mete left the inode, or last saw it
	// Refused is the fingerprint of an access that mete asked for and did not get, as on a disk with no modes, or else 0.
	Refused uint64
	// Unknown marks a name of which nothing else is on record.
	Unknown bool
}

func grantFormat(c *sorted.Coder, g, before *grant) {
	sorted.Number(c, &g.ID, before.ID)
	like := *before
	like.ID = g.ID
	same := *g == like
	if c.Flag(&same); same {
		*g = like
		return
	}
	for _, flag := range []*bool{&g.Folder, &g.Capped, &g.Assumed, &g.ReadOnly, &g.Unknown} {
		c.Flag(flag)
	}
	sorted.Number(c, &g.Source, before.Source)
	sorted.Number(c, &g.Refused, before.Refused)
	accessFormat(c, &g.Base, &before.Base)
	accessFormat(c, &g.Left, &before.Left)
}

func accessFormat(c *sorted.Coder, a, before *disk.Access) {
	sorted.Number(c, &a.Perm, before.Perm)
	sorted.Number(c, &a.Owner, before.Owner)
	sorted.Number(c, &a.Group, before.Group)
	c.Text(&a.ACL, before.ACL)
	c.Text(&a.DefaultACL, before.DefaultACL)
}

func (g grant) entry(name string) overrides.Entry {
	return overrides.Entry{Name: name, Folder: g.Folder, Base: g.Base, Capped: g.Capped}
}

// source describes the entry as the source last did.
func (g grant) source() dataset.File {
	if g.Folder {
		return dataset.File{Mode: fs.ModeDir | g.Source}
	}
	return dataset.File{Mode: g.Source}
}

// withSource takes the mode that the source gives today, or 0. Then the last one stands, unless that was only assumed and none is to come.
func (g grant) withSource(mode fs.FileMode, final bool) grant {
	if mode != 0 || g.Assumed && final {
		g.Source, g.Assumed = mode, false
	}
	return g
}

// unassumed returns the grant with only what is certain of the source's mode: whether the entry is a program.
func (g grant) unassumed() grant {
	if g.Assumed && !g.Folder && g.Source&disk.OwnerExec != 0 {
		g.Source = fs.ModePerm
	} else if g.Assumed {
		g.Source = 0
	}
	return g
}

// fit returns the mode that the entry gets if the operator allows perm.
func (g grant) fit(perm fs.FileMode) fs.FileMode {
	if perm = fit(perm|needed(g.Folder), g.source()); g.ReadOnly {
		perm &^= disk.AllWrite
	}
	return perm
}

// due returns the access that the records give to an entry.
func (g grant) due(name string, rules *overrides.Rules) disk.Access {
	a := rules.Apply(g.entry(name))
	a.Perm = g.fit(a.Perm)
	return a
}

// has reports whether the entry was left with an access, or as near to it as the disk allows.
func (g grant) has(a disk.Access) bool {
	return g.Left == a || g.Refused != 0 && g.Refused == fingerprint(a)
}

// set gives a file or folder an access, and returns its grant with the outcome.
func (g grant) set(fsys disk.FS, path string, a disk.Access) (grant, error) {
	if err := fsys.SetAccess(path, a); err != nil {
		return g, err
	}
	info, got, _, err := accessAt(fsys, path, "")
	if g.ID, g.Left, g.Refused = info.ID, got, 0; got != a {
		g.Refused = fingerprint(a)
	}
	return g, err
}

func fingerprint(a disk.Access) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%o %d %d %q %q", a.Perm, a.Owner, a.Group, disk.BeyondMode(a.ACL), a.DefaultACL))
	return binary.BigEndian.Uint64(sum[:])
}

// accessAt looks at a name below top. It finds only files and folders.
func accessAt(fsys disk.FS, top, name string) (info disk.Info, a disk.Access, found bool, err error) {
	if info, found, err = disk.StatIn(fsys, top, name); !found || info.Type&^fs.ModeDir != 0 {
		return info, a, false, err
	}
	a, err = accessOf(fsys, disk.Join(top, name), info)
	if disk.Missing(err) {
		return info, a, false, nil
	}
	return info, a, err == nil, err
}

// accessOf is disk.AccessOf in the form that a grant has.
func accessOf(fsys disk.FS, path string, info disk.Info) (disk.Access, error) {
	a, err := disk.AccessOf(fsys, path, info)
	a.ACL = disk.BeyondMode(a.ACL)
	return a, err
}

// grantsFormat is the head of a table of grants.
const grantsFormat = "grants 2\n"

func newGrants() *sorted.Map[grant] { return sorted.NewMap(grantFormat) }

func (h home) writeGrants(name state.Name, grants *sorted.Map[grant]) error {
	return h.folder().WriteTable(name, state.Memo{Body: []byte(grantsFormat)}, grants)
}

// readGrants returns nil for a table that is missing or beyond repair.
func (h home) readGrants(name state.Name) (*sorted.Map[grant], error) {
	grants := newGrants()
	head, whole, err := h.folder().ReadTable(name, grants)
	if head != nil && whole && bytes.Equal(head.Body, []byte(grantsFormat)) {
		return grants, nil
	} else if disk.Damaged(err) || disk.Missing(err) {
		return nil, nil
	}
	return nil, err
}

// unknownGrants stands in for a table that is lost, or that an earlier release never wrote. It has the names of a receipt, which may be nil.
func unknownGrants(r *receipt) *sorted.Map[grant] {
	grants := newGrants()
	grants.Set("", grant{Unknown: true})
	for name, e := range cmp.Or(r, newReceipt(dataset.Hash{})).entries.All() {
		if e.Type&^fs.ModeDir == 0 {
			grants.Set(strings.Clone(name), grant{Unknown: true})
		}
	}
	return grants
}

// rewriteGrants passes each grant through change, in parallel, and reports whether that changed any.
func rewriteGrants(fsys disk.FS, grants *sorted.Map[grant], change grantChange) (changed bool, err error) {
	return rewriteGrantsInRuns(fsys, grants, func() grantChange { return change })
}

type grantChange func(fsys disk.FS, name string, g grant) (grant, error)

// rewriteGrantsInRuns calls begin for each run of neighbouring names. Its result gets them in order, on one goroutine.
func rewriteGrantsInRuns(fsys disk.FS, grants *sorted.Map[grant], begin func() grantChange) (changed bool, err error) {
	pages := make([]bool, grants.Pages())
	err = disk.Each(fsys, len(pages), func(fsys disk.FS, page int) (err error) {
		change := begin()
		pages[page] = sorted.Rewrite(grants, page, func(name string, g grant) grant {
			if err != nil {
				return g
			}
			next, failure := change(fsys, name, g)
			if err = failure; err != nil {
				return g
			}
			return next
		})
		return err
	})
	return slices.Contains(pages, true), err
}
