package overrides

import (
	"io/fs"
	"iter"
	"strings"
)

// This file turns the operator's changes into as few lines as it safely can. A rule for a tree also holds for
// names that come later, so one is written only where the changes look like those of a recursive command.

const (
	// leastRecursive is the number of entries that must have changed alike, if their folder has changed too.
	leastRecursive = 4
	// leastBulk is that number if the folder has not. One exception is then allowed for every so many, unless the rule opens anything.
	leastBulk = 16
)

// An Observed is an entry of a copy, with what the operator has changed of it, if anything.
type Observed struct {
	Entry
	Stated Rule
	// Fit returns the mode that the entry gets if the operator allows perm. The source may narrow that.
	Fit func(perm fs.FileMode) fs.FileMode
}

// Record changes the rules so that each entry gets what was stated of it, and otherwise keeps what it has.
// entries is every file and folder of a copy in order of name, and is gone through several times. It must give the same each time.
func (rs *Rules) Record(entries iter.Seq[Observed]) {
	r := recording{rs, entries, map[treeField]bool{}, rs.Snapshot()}
	for e := range entries {
		if e.Capped {
			defer r.liftCeilings(r.before)
			break
		}
	}
	for depth := 0; r.adoptTrees(depth); depth++ {
	}
	for e := range entries {
		own := selector{name: e.Name}
		trees, from := rs.inherited(e.Name)
		for f := range Fields {
			switch adopted := trees[f].set && r.adopted[treeField{from[f], f}]; {
			case !e.Stated[f].set:
				if adopted && f.appliesTo(e.Folder) && rs.rule(own)[f] == trees[f] && !r.singledOut(e, f) {
					rs.set(own, f, value{})
				}
			case trees[f] == e.Stated[f] || adopted && e.same(f, trees[f], e.Stated[f]):
				rs.set(own, f, value{})
			default:
				rs.set(own, f, e.Stated[f])
			}
		}
		if e.Stated != (Rule{}) {
			r.dropOtherKind(e)
		}
	}
	r.joinLines()
}

// dropOtherKind removes what a line says of a file that a folder has replaced, or the reverse, once the operator has said otherwise.
func (r recording) dropOtherKind(e Observed) {
	for _, pair := range [][2]Field{{FileMode, FolderMode}, {FolderMode, FileMode}, {FileACL, FolderACL}, {FolderACL, FileACL}} {
		if e.Stated[pair[0]].set {
			r.set(selector{name: e.Name}, pair[1], value{})
		}
	}
}

// same reports whether two values give an entry the same access.
func (e Observed) same(f Field, a, b value) bool {
	return a == b || f.IsMode() && e.Fit(fs.FileMode(a.number)) == e.Fit(fs.FileMode(b.number))
}

type treeField struct {
	folder string
	field  Field
}

type recording struct {
	*Rules
	entries iter.Seq[Observed]
	adopted map[treeField]bool // the rules for trees that this recording has set
	before  *Rules
}

// A candidate is a value that one field of a tree might be given.
type candidate struct {
	votes     map[value]int
	value     value
	branches  int // the folder's own entries that have a change at or below them. Without the rule, each needs a line at least
	lastChild string

	explained, exceptions int
	opens                 bool
}

// adoptTrees sets the rules for the folders at one depth. It reports whether a deeper folder may be worth one.
func (r recording) adoptTrees(depth int) (more bool) {
	candidates, folderChanged := map[treeField]*candidate{}, map[string]bool{}
	r.eachField(depth, func(e Observed, at treeField, child string, unexplained bool) {
		if child == "" && e.Stated != (Rule{}) {
			folderChanged[strings.Clone(at.folder)] = true
		}
		if !unexplained {
			return
		}
		c := candidates[at]
		if c == nil {
			c = &candidate{votes: map[value]int{}, lastChild: "/"}
			candidates[treeField{strings.Clone(at.folder), at.field}] = c
		}
		v := e.Stated[at.field]
		if c.votes[v]++; c.votes[v] > c.votes[c.value] {
			c.value = v
		}
		if more = more || c.votes[v] >= leastRecursive; child != c.lastChild {
			c.branches, c.lastChild = c.branches+1, child
		}
	})
	if !more {
		return false
	}
	r.eachField(depth, func(e Observed, at treeField, _ string, unexplained bool) {
		switch c := candidates[at]; {
		case c == nil:
		case unexplained && e.same(at.field, c.value, e.Stated[at.field]):
			c.explained++
			c.opens = c.opens || !at.field.IsMode() || fs.FileMode(c.value.number)&^r.Apply(e.Entry).Perm&0o066 != 0
		case unexplained || r.needsPin(e, at.field, c.value):
			c.exceptions++
		}
	})
	recursive := map[string]bool{}
	for at, c := range candidates {
		if folderChanged[at.folder] && c.exceptions == 0 && c.explained >= leastRecursive {
			recursive[at.folder] = true
		}
	}
	for at, c := range candidates {
		bulk := c.explained >= leastBulk && 1+c.exceptions < c.branches && (c.exceptions == 0 || !c.opens && c.exceptions*leastBulk <= c.explained)
		if !bulk && !(recursive[at.folder] && c.exceptions == 0) {
			delete(candidates, at)
		}
	}
	r.adopt(depth, candidates)
	return true
}

// adopt sets the rules for some trees, and gives a line of its own to each entry that they would change wrongly.
func (r recording) adopt(depth int, candidates map[treeField]*candidate) {
	if len(candidates) == 0 {
		return
	}
	var inOrder []treeField
	r.eachField(depth, func(e Observed, at treeField, _ string, _ bool) {
		c := candidates[at]
		if c == nil {
			return
		} else if c.votes != nil {
			c.votes, inOrder = nil, append(inOrder, treeField{strings.Clone(at.folder), at.field})
		}
		if r.needsPin(e, at.field, c.value) {
			r.set(selector{name: e.Name}, at.field, at.field.of(r.Apply(e.Entry)))
		}
	})
	for _, at := range inOrder {
		r.set(selector{at.folder, true}, at.field, candidates[at].value)
		r.adopted[at] = true
	}
}

// needsPin reports whether an entry that has not changed would be changed by a rule for a tree.
func (r recording) needsPin(e Observed, f Field, v value) bool {
	return !e.Stated[f].set && !r.rule(selector{name: e.Name})[f].set && !e.same(f, v, f.of(r.Apply(e.Entry)))
}

// eachField visits each field of each entry that a rule for a folder at this depth would reach. child is the
// step from that folder towards the entry. unexplained means that the field has changed, and that no tree's rule says so yet.
func (r recording) eachField(depth int, visit func(e Observed, at treeField, child string, unexplained bool)) {
	for e := range r.entries {
		folder, child, deepEnough := ancestor(e.Name, depth)
		if !deepEnough || child == "" && !e.Folder {
			continue
		}
		trees, from := r.inherited(e.Name)
		for f := range Fields {
			if !f.appliesTo(e.Folder) || len(from[f]) > len(folder) {
				continue
			}
			explained := trees[f] == e.Stated[f] || trees[f].set && r.adopted[treeField{from[f], f}] && e.same(f, trees[f], e.Stated[f])
			visit(e, treeField{folder, f}, child, e.Stated[f].set && !explained)
		}
	}
}

// ancestor cuts a name after so many steps, and returns the next step too.
func ancestor(name string, depth int) (folder, child string, deepEnough bool) {
	rest := name
	for range depth {
		if rest == "" {
			return "", "", false
		}
		_, rest, _ = strings.Cut(rest, "/")
	}
	child, _, _ = strings.Cut(rest, "/")
	return strings.TrimSuffix(name[:len(name)-len(rest)], "/"), child, true
}
