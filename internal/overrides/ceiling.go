package overrides

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"mete/internal/disk"
)

// A rule for a tree gives an entry no more than the default access list did under which that was made. But the operator may have given more
// to every entry, with a recursive command. The tree's line then names that list's ceiling, and so holds in every version, and for later names.

// A ceiling is what a default access list gives to a new file.
type ceiling struct {
	perm fs.FileMode
	list string
}

const ceilingKey = "despite"

func (e Entry) ceiling() ceiling {
	return ceiling{e.Base.Perm & (disk.AllRead | disk.AllWrite), e.Base.ACL}
}

func (c ceiling) String() string {
	return fmt.Sprintf("%s=%03o/%s", ceilingKey, uint32(c.perm), disk.FormatACL(c.list, false))
}

func parseCeiling(text string) (c ceiling, err error) {
	mode, list, _ := strings.Cut(text, "/")
	perm, err := strconv.ParseUint(mode, 8, 9)
	if err != nil {
		return c, errors.New("it must be a mode and an access list, such as 640/none")
	}
	c.perm = fs.FileMode(perm)
	c.list, err = disk.ParseACL(list, false)
	return c, err
}

// eachTree calls visit with the line of each tree that has a name, the nearest first.
func (rs *Rules) eachTree(name string, visit func(*line)) {
	for more := rs.trees > 0; more; name = disk.Parent(name) {
		if l := rs.selected[selector{name, true}]; l != nil {
			visit(l)
		}
		more = name != ""
	}
}

// caps reports whether an entry's ceiling limits the rules for trees.
func (rs *Rules) caps(e Entry) bool {
	caps := e.Capped
	if caps {
		rs.eachTree(e.Name, func(l *line) { caps = caps && !slices.Contains(l.despite, e.ceiling()) })
	}
	return caps
}

// Uncapped returns the entry as if it had no ceiling.
func (e Entry) Uncapped() Entry {
	e.Capped = false
	return e
}

// Snapshot returns rules that are good only for Apply, and that later changes leave alone.
func (rs *Rules) Snapshot() *Rules {
	s := &Rules{selected: make(map[selector]*line, len(rs.selected)), trees: rs.trees}
	for at, l := range rs.selected {
		s.selected[at] = &line{rule: l.rule, despite: slices.Clip(l.despite)}
	}
	return s
}

// liftCeilings gives each capped entry what it had under the rules before, with its changes. It names a ceiling in a tree's
// line if enough entries need that and no other would gain by it. The remaining entries get lines of their own.
func (r recording) liftCeilings(before *Rules) {
	lacks := func(e Observed, as Entry) Rule {
		want, have := e.Stated.Over(before.Apply(e.Entry), e.Folder), r.Apply(as)
		changes := Changes(have, want, e.Folder)
		return changes.Only(func(f Field) bool { return !e.same(f, changes[f], f.of(have)) })
	}
	type lift struct {
		*line
		ceiling
	}
	needs, harms, inOrder, wrong := map[lift]int{}, map[lift]bool{}, []lift(nil), false
	for e := range r.entries {
		if !e.Capped {
			continue
		}
		isWrong := lacks(e, e.Entry) != Rule{}
		if wrong = wrong || isWrong; !r.caps(e.Entry) {
			continue
		}
		wouldBeWrong := lacks(e, e.Uncapped()) != Rule{}
		r.eachTree(e.Name, func(l *line) {
			at := lift{l, e.ceiling()}
			if harms[at] = harms[at] || wouldBeWrong; isWrong && l.givesPermissions() {
				if needs[at]++; needs[at] == leastRecursive {
					inOrder = append(inOrder, at)
				}
				isWrong = false // only the nearest counts
			}
		})
	}
	if !wrong {
		return
	}
	for _, at := range inOrder {
		if !harms[at] {
			at.despite = append(at.despite, ceiling{at.perm, strings.Clone(at.list)})
			r.edit(at.line)
		}
	}
	for e := range r.entries {
		if e.Capped {
			for f, v := range lacks(e, e.Entry) {
				if v.set {
					r.set(selector{name: e.Name}, Field(f), v)
				}
			}
		}
	}
}

// givesPermissions reports whether a line says more than who the owner and the group are.
func (l *line) givesPermissions() bool {
	return l.rule.Only(func(f Field) bool { return f != Owner && f != Group }) != Rule{}
}
