package store

// A rename opens nothing. This file finds, by their bytes, the files that one copy has under another name than the copy before,
// and takes from them what they were denied there, by their own access or by their folders'.

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"mete/internal/disk"
	"mete/internal/overrides"
)

// opensMore reports whether one access lets anybody read or write whom another does not.
func opensMore(gets, had disk.Access) bool {
	const write disk.Use = 2
	return gets != had && (gets.Exceeds(disk.Read, had, disk.Read) || gets.Exceeds(write, had, write))
}

// A reach is what the operator allows to a file: its own access, and the way through its folders, which is zero if they stop nobody.
type reach struct{ own, way disk.Access }

// limits returns the parts of another reach that keep out somebody whom this one lets in.
func (r reach) limits(had reach) (limits []disk.Access) {
	if opensMore(r.own, had.own) {
		limits = append(limits, had.own)
	}
	if open := (disk.Access{}); had.way != open && opensMore(r.own, had.way) && (r.way == open || opensMore(r.way, had.way)) {
		limits = append(limits, had.way)
	}
	return limits
}

// below drops a way that is just like the top's, since a limit would shut out its group or owner.
// One that is for the file's owner alone costs nobody anything, and is kept in case the top is opened.
func (r reach) below(top disk.Access) reach {
	shared := r.way.Perm&0o077 != 0 || r.way.Owner != r.own.Owner
	if r.way != (disk.Access{}) && shared && r.way == top {
		r.way = disk.Access{}
	}
	return r
}

// ways has the way into each folder of a copy that stops somebody whom the folders above it do not. The top is left out, since no rename leaves it.
type ways struct {
	mu       sync.RWMutex
	byFolder map[string]disk.Access
}

// add takes a folder, after those above it.
func (w *ways) add(name string, a disk.Access) {
	if name == "" || a.Perm&disk.AllExec == disk.AllExec && a.ACL == "" {
		return
	}
	way, above := a.Passage(), w.to(name)
	if above != (disk.Access{}) {
		way = narrowed(above, way)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byFolder == nil {
		w.byFolder = map[string]disk.Access{}
	}
	if way != above {
		w.byFolder[strings.Clone(name)] = way
	}
}

// to returns the way to a name.
func (w *ways) to(name string) disk.Access {
	w.mu.RLock()
	defer w.mu.RUnlock()
	for name != "" && len(w.byFolder) > 0 {
		name = disk.Parent(name)
		if way, closed := w.byFolder[name]; closed {
			return way
		}
	}
	return disk.Access{}
}

// renames compares the files below top with those of the last copy. It looks at none, unless one of the last was more closed.
type renames struct {
	last  *standing
	rules *overrides.Rules
	top   string
	ways  ways                            // below top
	stays func(name string, g grant) bool // reports whether top is known to have that file of the last copy under the same name
	older bool                            // top is an earlier version than the last copy

	sorting  sync.Once
	common   reach    // that of most of the last copy's files
	rare     []reach  // those of the others
	stricter sync.Map // by reach, what stricterThan returns

	// The files that may have moved are in two sets, so that one closed file does not have all the open ones read.
	ofCommon, ofRare lookalikes
	all              lookalikes // which is read only for a file that a folder would close
}

// limit returns the grant of a file below top, without whatever was denied to a file of the last copy that has moved to its name.
func (r *renames) limit(fsys disk.FS, name string, g grant) grant {
	gets := reach{r.rules.Apply(g.entry(name)), r.ways.to(name)}
	stricter := r.stricterThan(gets)
	if len(stricter) == 0 {
		return g
	}
	info, found, _ := disk.StatIn(fsys, r.top, name)
	if !found || info.Size == 0 {
		return g
	}
	path := disk.Join(r.top, name)
	own := sync.OnceValue(func() sample { return sampleOf(fsys, path, info.Size) })
	hasIt := func(top, name string) bool {
		other, found, _ := disk.StatIn(fsys, top, name)
		return found && other.Type == 0 && other.Size == info.Size && sampleOf(fsys, disk.Join(top, name), info.Size) == own()
	}
	// A folder is no limit to a name that both copies have, unless the old name has gone in a later one. It may have those bytes by chance.
	unmoved := func(olds []string) bool {
		there, both := r.last.grants.Get(name)
		return both && !there.Folder && (r.older || !slices.ContainsFunc(olds, func(old string) bool {
			_, found, _ := disk.StatIn(fsys, r.top, old)
			return !found
		}))
	}
	// Nor is it one to bytes that could be read without it.
	wasOpen := sync.OnceValue(func() bool {
		for had, names := range r.all(info.Size, own) {
			if len(gets.limits(had)) == 0 && sameBytes(fsys, path, disk.Join(r.last.out, names[0])) {
				return true
			}
		}
		return false
	})
	for _, files := range stricter {
		like := files(info.Size, own)
		if len(like) > 0 && hasIt(r.last.out, name) {
			break
		}
		for had, names := range like {
			if len(gets.limits(had)) == 0 || !slices.ContainsFunc(names, func(old string) bool { return !hasIt(r.top, old) }) {
				continue
			} else if had.way != (disk.Access{}) && (unmoved(names) || wasOpen()) {
				had.way = disk.Access{}
			}
			for _, most := range gets.limits(had) {
				g = g.limitedTo(most, name, r.rules)
			}
		}
	}
	return g
}

// limitedTo narrows a grant for good. Only a line for the name itself can then give it more.
func (g grant) limitedTo(most disk.Access, name string, rules *overrides.Rules) grant {
	a := g.Base
	a.Group = rules.Apply(g.entry(name)).Group
	a = narrowed(a, most)
	g.Base.Perm, g.Base.ACL, g.Base.DefaultACL = a.Perm, a.ACL, a.DefaultACL
	g.Capped = g.Capped || opensMore(rules.Apply(g.entry(name)), most)
	return g
}

// stricterThan returns the sets of the last copy's files in which one may limit a reach.
func (r *renames) stricterThan(gets reach) []lookalikes {
	if known, ok := r.stricter.Load(gets); ok {
		return known.([]lookalikes)
	}
	r.sorting.Do(r.sort)
	const mostCompared = 64 // or else the work would grow with the square of their number
	var stricter []lookalikes
	limits := func(had reach) bool { return len(gets.limits(had)) > 0 }
	if len(r.rare) > mostCompared || slices.ContainsFunc(r.rare, limits) {
		stricter = append(stricter, r.ofRare)
	}
	if r.common != (reach{}) && limits(r.common) {
		stricter = append(stricter, r.ofCommon)
	}
	r.stricter.Store(gets, stricter)
	return stricter
}

// sort finds which reaches the last copy's files have.
func (r *renames) sort() {
	counts := map[reach]int{}
	for _, had := range r.eachOfLast(r.allowed) {
		if counts[had]++; counts[had] > counts[r.common] {
			r.common = had
		}
	}
	delete(counts, r.common)
	r.rare = slices.Collect(maps.Keys(counts))
	mayHaveMoved := func(common bool) iter.Seq2[string, reach] {
		return func(yield func(string, reach) bool) {
			find := r.last.grants.Finder()
			for name, had := range r.eachOfLast(r.allowed) {
				if (had == r.common) != common {
					continue
				} else if g, _ := find(name); !r.stays(name, g) && !yield(name, had) {
					return
				}
			}
		}
	}
	r.ofCommon, r.ofRare = lookalikesIn(r.last.home, mayHaveMoved(true)), lookalikesIn(r.last.home, mayHaveMoved(false))
	r.all = lookalikesIn(r.last.home, r.eachOfLast(r.readable))
}

// allowed returns what the operator allows to an entry.
func (r *renames) allowed(name string, g grant) disk.Access { return r.rules.Apply(g.entry(name)) }

// readable is allowed, without the readers whom the entry keeps out all the same, as by the source's mode.
func (r *renames) readable(name string, g grant) disk.Access {
	a := r.allowed(name, g)
	g.Left.Perm |= a.Perm & disk.AllWrite
	return narrowed(a, g.Left)
}

// eachOfLast yields the last copy's files.
func (r *renames) eachOfLast(access func(string, grant) disk.Access) iter.Seq2[string, reach] {
	return func(yield func(string, reach) bool) {
		var w ways
		var top disk.Access
		for name, g := range r.last.grants.All() {
			if g.Unknown {
				continue
			} else if a := access(name, g); name == "" && g.Folder {
				top = a.Passage()
			} else if g.Folder {
				w.add(name, a)
			} else if !yield(name, reach{a, w.to(name)}.below(top)) {
				return
			}
		}
	}
}

// limitAsIn narrows the grants of a published copy to what the version in use denies under other names, or in folders of the node's own.
// That may have been closed since this copy was staged.
func (c *standing) limitAsIn(inUse *standing, rules *overrides.Rules) {
	r := &renames{last: inUse, rules: rules, top: c.out, stays: func(name string, g grant) bool {
		here, _ := c.grants.Get(name)
		return here.ID == g.ID
	}}
	copies := c.policy.Overrides.Copies()
	at := slices.Index(copies, inUse.out)
	r.older = at >= 0 && slices.Index(copies, c.out) > at
	find := inUse.grants.Finder()
	for name, g := range c.grants.All() {
		if !g.Folder || g.Unknown {
			continue
		} else if _, released := find(name); !released {
			if own, a, found, _ := accessAt(c.fs, inUse.out, name); found && own.Type.IsDir() && opensMore(rules.Apply(g.entry(name)).Passage(), a.Passage()) {
				g, c.unsaved = g.limitedTo(a, name, rules), true
				c.grants.Set(strings.Clone(name), g)
			}
		}
		r.ways.add(name, rules.Apply(g.entry(name)))
	}
	if rules.Empty() {
		return
	}
	var changed atomic.Bool
	_ = eachEntry(c.fs, c.grants, func(fsys disk.FS, name string, g grant) error {
		if there, _ := inUse.grants.Get(name); g.Folder || g.Unknown || there.ID == g.ID {
			return nil
		} else if limited := r.limit(fsys, name, g); limited != g {
			c.grants.Set(strings.Clone(name), limited)
			changed.Store(true)
		}
		return nil
	})
	c.unsaved = c.unsaved || changed.Load()
}
