// Package overrides holds what the operator has said about access to a copy's files and folders, and keeps it in a text file.
//
// A rule gives some of the mode, owner, group and access lists, either to one name or to a whole tree. For each of
// those settings, a rule for the name itself wins, and then the rule for the nearest tree. The operator may write
// rules by hand. Record writes them for changes that were made with chmod, chown or setfacl.
package overrides

import (
	"io/fs"

	"mete/internal/disk"
)

// A Field is one setting of a rule.
type Field int

const (
	FileMode Field = iota
	FileACL
	Owner
	Group
	FolderMode
	FolderACL
	DefaultACL
	Fields // their number
)

// A value is what a rule says of one Field.
type value struct {
	set    bool
	number int    // a mode, or the ID of a user or group
	list   string // an access list
}

// A Rule has a value for some of the Fields. The zero Rule says nothing.
type Rule [Fields]value

// appliesTo reports whether files, or folders, have the field.
func (f Field) appliesTo(folder bool) bool { return f == Owner || f == Group || (f > Group) == folder }

// IsMode reports whether the field is the mode of files or of folders.
func (f Field) IsMode() bool { return f == FileMode || f == FolderMode }

func (f Field) of(a disk.Access) value {
	switch f {
	case FileMode, FolderMode:
		return value{set: true, number: int(a.Perm)}
	case Owner:
		return value{set: true, number: a.Owner}
	case Group:
		return value{set: true, number: a.Group}
	case DefaultACL:
		return value{set: true, list: a.DefaultACL}
	}
	return value{set: true, list: a.ACL}
}

func (f Field) with(a disk.Access, v value) disk.Access {
	switch {
	case !v.set:
	case f == FileMode:
		a.Perm = fs.FileMode(v.number) & fs.ModePerm // no file runs as somebody else
	case f == FolderMode:
		a.Perm = fs.FileMode(v.number)
	case f == Owner:
		a.Owner = v.number
	case f == Group:
		a.Group = v.number
	case f == DefaultACL:
		a.DefaultACL = v.list
	default:
		a.ACL = v.list
	}
	return a
}

// Changes returns the rule that turns one access into another.
func Changes(from, to disk.Access, folder bool) (r Rule) {
	for f := range Fields {
		if f.appliesTo(folder) && f.of(from) != f.of(to) {
			r[f] = f.of(to)
		}
	}
	return r
}

// And returns the rule with another's values for the fields that it lacks.
func (r Rule) And(other Rule) Rule {
	for f := range Fields {
		if !r[f].set {
			r[f] = other[f]
		}
	}
	return r
}

// Only returns the part of a rule whose fields keep accepts.
func (r Rule) Only(keep func(Field) bool) Rule {
	for f := range Fields {
		if r[f].set && !keep(f) {
			r[f] = value{}
		}
	}
	return r
}

// Has reports whether the rule has a value for a field.
func (r Rule) Has(f Field) bool { return r[f].set }

// Over returns an access with the rule's settings in place of its own.
func (r Rule) Over(a disk.Access, folder bool) disk.Access {
	for f := range Fields {
		if f.appliesTo(folder) {
			a = f.with(a, r[f])
		}
	}
	return a
}

// A selector is what a rule is for: one name, or a folder and all that is below it. The top's name is empty.
type selector struct {
	name string
	tree bool
}

// Rules are the contents of one file. Several goroutines may read them at once.
type Rules struct {
	lines    []*line
	selected map[selector]*line // the last line for each, whose rule includes those of the others
	trees    int                // how many of the selectors are trees
	changed  bool
}

// Changed reports whether Record has changed the rules since they were parsed.
func (rs *Rules) Changed() bool { return rs.changed }

// Empty reports whether there is no rule.
func (rs *Rules) Empty() bool { return len(rs.selected) == 0 }

func (rs *Rules) rule(s selector) (r Rule) {
	if l := rs.selected[s]; l != nil {
		return l.rule
	}
	return r
}

// inherited returns what the trees say of a name, and for each field the name of the tree that says it.
func (rs *Rules) inherited(name string) (r Rule, from [Fields]string) {
	for more := rs.trees > 0; more; name = disk.Parent(name) {
		if l := rs.selected[selector{name, true}]; l != nil {
			for f := range Fields {
				if !r[f].set && l.rule[f].set {
					r[f], from[f] = l.rule[f], name
				}
			}
		}
		more = name != ""
	}
	return r, from
}

// Cover reports whether some rule has a value for a field of a name.
func (rs *Rules) Cover(name string, f Field) bool {
	trees, _ := rs.inherited(name)
	return trees[f].set || rs.rule(selector{name: name})[f].set
}

// An Entry is a file or folder of a copy.
type Entry struct {
	Name   string
	Folder bool
	// Base is the access that the entry has where no rule says otherwise.
	Base disk.Access
	// Capped means that Base came from its folder's default access list, or from a name that was more closed. A rule for a tree can then only narrow the mode and the lists; but see ceiling.go.
	Capped bool
}

// Apply returns the access that the operator allows to an entry.
func (rs *Rules) Apply(e Entry) disk.Access {
	if rs.Empty() {
		return e.Base
	}
	trees, _ := rs.inherited(e.Name)
	a := trees.Over(e.Base, e.Folder)
	if rs.caps(e) {
		most := e.Base
		most.Owner, most.Group, most.Perm = a.Owner, a.Group, most.Perm&(a.Perm|^fs.ModePerm)
		a = most.Intersect(a)
		a.ACL = disk.BeyondMode(a.ACL)
	}
	own := rs.rule(selector{name: e.Name})
	// A file may have taken the place of a closed folder, or a folder that of a closed file.
	if e.Folder && !own[FolderMode].set {
		a = succeeding(a, own[FileMode], own[FileACL], true)
	} else if !e.Folder && !own[FileMode].set {
		a = succeeding(a, own[FolderMode], own[FolderACL], false)
	}
	return own.Over(a, e.Folder)
}

// succeeding applies to a folder what a rule says of a file with that name, or the other way round.
func succeeding(a disk.Access, mode, list value, folder bool) disk.Access {
	if mode.set {
		a.Perm &= disk.Access{Perm: fs.FileMode(mode.number)}.Succeeding(!folder, folder).Perm | ^fs.FileMode(0o077)
	}
	if list.list != "" {
		a.ACL = list.list
	}
	return a
}
