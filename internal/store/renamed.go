package store

// A rename opens nothing. This file finds, by their bytes, the files that one copy has under another name than the copy before,
// and takes from them what they were denied there, by their own access or by their folders'.

import (
	"crypto/sha256"
	"iter"
	"os"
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

	sorting  sync.Once
	byReach  map[reach]func() lookalikes // the last copy's files
	stricter sync.Map                    // by reach, the []reach among those that limit it
}

// lookalikes has the names of some files, by size and sample.
type lookalikes map[int64]func() map[sample][]string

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
	own := sync.OnceValue(func() sample { return sampleOf(fsys, disk.Join(r.top, name), info.Size) })
	hasIt := func(top, name string) bool {
		other, found, _ := disk.StatIn(fsys, top, name)
		return found && other.Type == 0 && other.Size == info.Size && sampleOf(fsys, disk.Join(top, name), info.Size) == own()
	}
	for _, had := range stricter {
		samples := r.byReach[had]()[info.Size]
		if samples == nil || len(samples()[own()]) == 0 {
			continue
		} else if hasIt(r.last.out, name) {
			break
		} else if !slices.ContainsFunc(samples()[own()], func(old string) bool { return !hasIt(r.top, old) }) {
			continue
		}
		for _, most := range gets.limits(had) {
			g = g.limitedTo(most, name, r.rules)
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

func (r *renames) stricterThan(gets reach) (stricter []reach) {
	if known, ok := r.stricter.Load(gets); ok {
		return known.([]reach)
	}
	r.sorting.Do(func() {
		r.byReach = map[reach]func() lookalikes{}
		for _, had := range r.eachOfLast() {
			if r.byReach[had] == nil {
				r.byReach[had] = sync.OnceValue(func() lookalikes { return r.lastWith(had) })
			}
		}
	})
	for had := range r.byReach {
		if len(gets.limits(had)) > 0 {
			stricter = append(stricter, had)
		}
	}
	r.stricter.Store(gets, stricter)
	return stricter
}

// eachOfLast yields the last copy's files.
func (r *renames) eachOfLast() iter.Seq2[string, reach] {
	return func(yield func(string, reach) bool) {
		var w ways
		for name, g := range r.last.grants.All() {
			if g.Unknown {
				continue
			} else if a := r.rules.Apply(g.entry(name)); g.Folder {
				w.add(name, a)
			} else if !yield(name, reach{a, w.to(name)}) {
				return
			}
		}
	}
}

func (r *renames) lastWith(wanted reach) lookalikes {
	names, all, find := map[int64][]string{}, lookalikes{}, r.last.grants.Finder()
	for name, had := range r.eachOfLast() {
		if had != wanted {
			continue
		} else if g, _ := find(name); r.stays(name, g) {
			continue
		} else if info, found, _ := disk.StatIn(r.last.fs, r.last.out, name); found && info.Type == 0 {
			names[info.Size] = append(names[info.Size], strings.Clone(name))
		}
	}
	for size, names := range names {
		all[size] = sync.OnceValue(func() map[sample][]string {
			samples := map[sample][]string{}
			for _, name := range names {
				s := sampleOf(r.last.fs, disk.Join(r.last.out, name), size)
				samples[s] = append(samples[s], name)
			}
			delete(samples, sample{})
			return samples
		})
	}
	return all
}

// limitAsIn narrows the grants of a published copy to what the version in use denies under other names, or in folders of the node's own.
// That may have been closed since this copy was staged.
func (c *standing) limitAsIn(inUse *standing, rules *overrides.Rules) {
	r := &renames{last: inUse, rules: rules, top: c.out, stays: func(name string, g grant) bool {
		here, _ := c.grants.Get(name)
		return here.ID == g.ID
	}}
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

// A sample is a hash of the start, the middle and the end of a file, or zero if that cannot be read. A false match can only close a file.
type sample [sha256.Size]byte

func sampleOf(fsys disk.FS, path string, size int64) sample {
	f, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return sample{}
	}
	defer f.Close()
	hash, part := sha256.New(), make([]byte, min(size, 64<<10))
	last := size - int64(len(part))
	for _, at := range []int64{0, last / 2, last} {
		if n, _ := f.ReadAt(part, at); n < len(part) {
			return sample{}
		}
		hash.Write(part)
	}
	return sample(hash.Sum(nil))
}
