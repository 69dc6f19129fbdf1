package overrides

import (
	"io/fs"
	"strings"

	"mete/internal/disk"
)

// A recursive command on a large tree may be recorded in parts, each with lines of its own. This file joins those lines once the last part is in.

// ofItsFolder returns the field that a recursive command changes in a folder, if it changes f below that.
func (f Field) ofItsFolder() Field {
	switch f {
	case FileMode:
		return FolderMode
	case FileACL:
		return FolderACL
	}
	return f
}

// A union is a rule for a tree that might stand for the lines within it.
type union struct {
	votes     map[value]int
	value     value
	explained int
	// Some entries do not have the value. Those that are contradicted would be changed by the rule, and those that differ have a line of their own.
	contradicted, differs bool
	opens                 bool
}

// within returns what the lines say of an entry, leaving out those for the folders above one. shields means that a rule for that folder would not reach the entry.
func (rs *Rules) within(folder, name string, f Field) (v value, shields bool) {
	if own := rs.rule(selector{name: name})[f]; own.set {
		return own, true
	} else if trees, from := rs.inherited(name); len(from[f]) >= len(folder) {
		return trees[f], len(from[f]) > len(folder)
	}
	return value{}, false
}

// joinLines gives a rule to each folder in which something has just changed, if the lines give that folder and all below it one value.
func (r recording) joinLines() {
	changed := r.changedTrees()
	if len(changed) == 0 {
		return
	}
	unions, inOrder := map[treeField]*union{}, []treeField(nil)
	r.eachAbove(changed, func(e Observed, at treeField) {
		if v, _ := r.within(at.folder, e.Name, at.field); v.set {
			u := unions[at]
			if u == nil {
				u, at.folder = &union{votes: map[value]int{}}, strings.Clone(at.folder)
				unions[at], inOrder = u, append(inOrder, at)
			}
			if u.votes[v]++; u.votes[v] > u.votes[u.value] {
				u.value = v
			}
		}
	})
	r.eachAbove(changed, func(e Observed, at treeField) {
		u, f := unions[at], at.field
		if u == nil {
			return
		}
		switch v, shields := r.within(at.folder, e.Name, f); {
		case v.set && e.same(f, v, u.value):
			u.explained++
		case shields:
			u.differs = true
		default:
			u.contradicted = u.contradicted || !e.same(f, u.value, f.of(r.Apply(e.Entry)))
		}
		above, _ := r.inherited(at.folder)
		u.opens = u.opens || !f.IsMode() || e.Fit(fs.FileMode(u.value.number))&^e.Fit(above.Over(e.Base, e.Folder).Perm)&0o066 != 0
	})
	recursive, refuted := map[treeField]bool{}, map[treeField]bool{}
	for at, u := range unions {
		kind := treeField{at.folder, at.field.ofItsFolder()}
		ofFolder, _ := r.within(at.folder, at.folder, kind.field)
		isWider := at.field.IsMode() && u.value.number&^ofFolder.number&0o066 != 0 // so the folder has not had the same change
		trees, _ := r.inherited(at.folder)
		revises := at.field == DefaultACL && trees[DefaultACL].set // however few the folders are, since a new one takes its parent's list
		recursive[kind] = recursive[kind] || u.explained >= leastRecursive || revises
		refuted[kind] = refuted[kind] || u.contradicted || u.opens && (u.differs || isWider)
	}
	joined := map[treeField]bool{}
	for _, at := range inOrder {
		kind, tree := treeField{at.folder, at.field.ofItsFolder()}, selector{at.folder, true}
		if recursive[kind] && !refuted[kind] && (r.rule(tree)[at.field] != unions[at].value || r.adopted[at]) {
			r.set(tree, at.field, unions[at].value)
			joined[kind] = true
		}
	}
	if len(joined) > 0 {
		r.eachAbove(joined, r.dropRepeats)
	}
}

// changedTrees returns each folder that has a line, with the field of that line, if such a field has just changed at or below the folder.
func (r recording) changedTrees() map[treeField]bool {
	changed := map[treeField]bool{}
	for e := range r.entries {
		for f := range Fields {
			for folder, more := e.Name, e.Stated[f].set; more; folder = disk.Parent(folder) {
				at := treeField{folder, f.ofItsFolder()}
				hasLine := r.rule(selector{name: folder})[at.field].set || r.rule(selector{folder, true})[at.field].set
				if hasLine && !changed[at] && (e.Folder || folder != e.Name) {
					changed[treeField{strings.Clone(folder), at.field}] = true
				}
				more = folder != ""
			}
		}
	}
	return changed
}

// eachAbove visits each field of each entry, for each of some trees that it lies in. The trees are given by their folders' fields.
func (r recording) eachAbove(trees map[treeField]bool, visit func(Observed, treeField)) {
	folders := map[string]bool{}
	for at := range trees {
		folders[at.folder] = true
	}
	for e := range r.entries {
		for folder, more := e.Name, true; more; folder = disk.Parent(folder) {
			for f := Field(0); f < Fields && folders[folder]; f++ {
				if f.appliesTo(e.Folder) && trees[treeField{folder, f.ofItsFolder()}] {
					visit(e, treeField{folder, f})
				}
			}
			more = folder != ""
		}
	}
}

// dropRepeats removes what the lines for an entry say that a line for a tree above says too.
func (r recording) dropRepeats(e Observed, at treeField) {
	if tree := (selector{e.Name, true}); e.Folder && e.Name != at.folder {
		above, _ := r.inherited(disk.Parent(e.Name))
		for f := range Fields {
			if f.ofItsFolder() == at.field && r.rule(tree)[f] == above[f] && !r.singledOut(e, at.field) {
				r.set(tree, f, value{})
			}
		}
	}
	own := selector{name: e.Name}
	if trees, _ := r.inherited(e.Name); r.rule(own)[at.field] == trees[at.field] && !r.singledOut(e, at.field) {
		r.set(own, at.field, value{})
	}
}

// singledOut reports whether an earlier command has changed a field of an entry, or of the tree below it, and left its folder alone.
// That command was no part of a recursive one above. Its line stays, so that it still holds if the operator undoes the later command.
func (r recording) singledOut(e Observed, f Field) bool {
	if e.Name == "" || !r.before.rule(selector{name: e.Name})[f].set && !r.before.rule(selector{e.Name, true})[f].set {
		return false
	}
	folder, kind := disk.Parent(e.Name), f.ofItsFolder()
	was, _ := r.before.within("", folder, kind)
	is, _ := r.within("", folder, kind)
	return was != is
}
