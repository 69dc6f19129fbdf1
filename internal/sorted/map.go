// Package sorted has a map from file names to small values that takes few bytes for each entry.
//
// Entries lie in order of name, in pages. A page is kept encoded, with each name and value written as its difference
// from the one before, and only the pages that were used last are decoded. So it is quick where each goroutine
// goes through neighbouring names, and some fifty times slower at random. The encoded pages are also its form on disk.
package sorted

import (
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	pageEntries = 96  // a page with more is split
	openPages   = 128 // how many stay decoded
)

// A Map is safe for concurrent use.
type Map[V any] struct {
	format   Format[V]
	spill    *spill
	swelling atomic.Int32 // the bytes of strings that eight bytes of a page give, with some to spare

	mu    sync.RWMutex // a leaf
	pages []*page[V]

	openMu sync.Mutex   // a leaf
	open   []*page[V]   // the decoded pages, oldest first
	spare  [][]Entry[V] // room that decoded pages no longer need
}

// An Entry is a name and its value.
type Entry[V any] struct {
	Name  string
	Value V
}

type page[V any] struct {
	from string // no name in it is lower, and every name in the page before is. It only rises, under both locks

	mu      sync.Mutex
	isOpen  bool
	entries []Entry[V] // while it is open
	encoded blob
	stale   bool // entries has changed since it was encoded
}

// NewMap returns an empty Map.
func NewMap[V any](format Format[V]) *Map[V] {
	return &Map[V]{format: format, pages: []*page[V]{{}}}
}

// Expect cuts an empty Map into pages for some names, which are in order. Many goroutines can then set those without waiting for each other.
func (m *Map[V]) Expect(count int, name func(n int) string) {
	for n := pageEntries * 3 / 4; n < count; n += pageEntries * 3 / 4 {
		m.pages = append(m.pages, &page[V]{from: name(n)})
	}
}

// Get returns a name's value.
func (m *Map[V]) Get(name string) (v V, ok bool) {
	m.with(name, func(p *page[V], at int, found bool) {
		if ok = found; found {
			v = p.entries[at].Value
		}
	})
	return v, ok
}

// Finder returns a Get for one goroutine, which is quicker where the names mostly come in order.
func (m *Map[V]) Finder() func(name string) (V, bool) {
	var last *page[V]
	var next int
	return func(name string) (v V, ok bool) {
		if last != nil {
			last.mu.Lock()
			if ok = next < len(last.entries) && last.entries[next].Name == name; ok {
				v, next = last.entries[next].Value, next+1
			}
			if last.mu.Unlock(); ok {
				return v, true
			}
		}
		m.with(name, func(p *page[V], at int, found bool) {
			if last, next, ok = p, at, found; found {
				v, next = p.entries[at].Value, at+1
			}
		})
		return v, ok
	}
}

// Set gives a name a value.
func (m *Map[V]) Set(name string, v V) { m.SetUnless(name, v, func(V) bool { return false }) }

// SetUnless is Set, unless the name has a value that keep accepts. It reports whether it set the value.
func (m *Map[V]) SetUnless(name string, v V, keep func(V) bool) (set bool) {
	m.with(name, func(p *page[V], at int, found bool) {
		switch {
		case !found:
			p.entries = slices.Insert(p.entries, at, Entry[V]{name, v})
		case keep(p.entries[at].Value):
			return
		default:
			p.entries[at].Value = v
		}
		if p.stale, set = true, true; len(p.entries) > pageEntries {
			m.split(p)
		}
	})
	return set
}

// A Set is a Map with no values.
type Set struct {
	*Map[struct{}]
	size *atomic.Int64
}

// NewSet returns an empty Set.
func NewSet() Set { return Set{NewMap(func(*Coder, *struct{}, *struct{}) {}), new(atomic.Int64)} }

// Add reports whether the name is new.
func (s Set) Add(name string) bool {
	added := s.SetUnless(name, struct{}{}, func(struct{}) bool { return true })
	if added {
		s.size.Add(1)
	}
	return added
}

// Len is the number of names that Add has added.
func (s Set) Len() int { return int(s.size.Load()) }

// pageOf returns where a name belongs. The caller holds mu.
func (m *Map[V]) pageOf(name string) int {
	return sort.Search(len(m.pages), func(i int) bool { return m.pages[i].from > name }) - 1
}

// lockPage returns a name's page, locked.
func (m *Map[V]) lockPage(name string) *page[V] {
	for {
		m.mu.RLock()
		p := m.pages[m.pageOf(name)]
		m.mu.RUnlock()
		if p.mu.Lock(); p.from <= name {
			return p
		}
		p.mu.Unlock() // it has been split meanwhile
	}
}

// with calls use with a name's page, open and locked, and the name's place in it.
func (m *Map[V]) with(name string, use func(p *page[V], at int, found bool)) {
	p := m.lockPage(name)
	wasOpen := p.isOpen
	if !wasOpen {
		p.entries, p.isOpen = m.decode(m.spill.load(p.encoded)), true
	}
	at := len(p.entries)
	if at > 0 && p.entries[at-1].Name >= name { // or else it comes last, as each does while a page is filled in order
		at = sort.Search(at, func(i int) bool { return p.entries[i].Name >= name })
	}
	use(p, at, at < len(p.entries) && p.entries[at].Name == name)
	p.mu.Unlock()
	if !wasOpen {
		m.opened(p)
	}
}

// opened notes that a page has been decoded, and encodes the oldest if there are too many.
func (m *Map[V]) opened(p *page[V]) {
	m.openMu.Lock()
	if m.open = append(m.open, p); len(m.open) <= openPages {
		m.openMu.Unlock()
		return
	}
	oldest := m.open[0]
	m.open = m.open[1:]
	m.openMu.Unlock()

	oldest.mu.Lock()
	defer oldest.mu.Unlock()
	m.encode(oldest)
	m.giveSpare(oldest.entries)
	oldest.entries, oldest.isOpen = nil, false
}

// decode sizes a page's strings by those of the last, since a buffer that has to grow leaves twice as much garbage.
func (m *Map[V]) decode(page []byte) []Entry[V] {
	entries, textBytes := m.format.decode(page, m.takeSpare(), len(page)*int(m.swelling.Load()+2)/8)
	if len(page) > 0 {
		m.swelling.Store(int32(9 * textBytes / len(page)))
	}
	return entries
}

func (m *Map[V]) takeSpare() (entries []Entry[V]) {
	m.openMu.Lock()
	defer m.openMu.Unlock()
	if n := len(m.spare); n > 0 {
		entries, m.spare = m.spare[n-1], m.spare[:n-1]
	}
	return entries
}

func (m *Map[V]) giveSpare(entries []Entry[V]) {
	m.openMu.Lock()
	defer m.openMu.Unlock()
	m.spare = append(m.spare, entries)
}

// encode brings a page's encoded form up to date. The caller holds its lock.
func (m *Map[V]) encode(p *page[V]) {
	if p.stale {
		p.encoded, p.stale = m.format.encode(p.entries, m.spill), false
	}
}

// split halves a page that the caller has locked. The upper half stays open, since names mostly come in rising order.
func (m *Map[V]) split(p *page[V]) {
	half := len(p.entries) / 2
	lower := &page[V]{from: p.from, encoded: m.format.encode(p.entries[:half], m.spill)}
	p.entries = slices.Delete(p.entries, 0, half)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pages = slices.Insert(m.pages, m.pageOf(p.from), lower)
	p.from = strings.Clone(p.entries[0].Name)
}

// Pages is the number of pages. It changes only when a name is added.
func (m *Map[V]) Pages() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.pages)
}

// EncodedPage returns a page as AppendPage takes it. The caller must not change it.
func (m *Map[V]) EncodedPage(n int) []byte {
	m.mu.RLock()
	p := m.pages[n]
	m.mu.RUnlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	m.encode(p)
	return m.spill.load(p.encoded)
}

// Page yields one page's entries as they stand at first, so that goroutines can share out a pass over the map.
func (m *Map[V]) Page(n int) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		entries := m.decode(m.EncodedPage(n))
		defer m.giveSpare(entries)
		for _, e := range entries {
			if !yield(e.Name, e.Value) {
				return
			}
		}
	}
}

// Rewrite passes each value of one page through change, and reports whether that changed any. Meanwhile, only other pages may be used.
func Rewrite[V comparable](m *Map[V], n int, change func(name string, v V) V) (changed bool) {
	entries := m.decode(m.EncodedPage(n))
	defer m.giveSpare(entries)
	for i, e := range entries {
		entries[i].Value = change(e.Name, e.Value)
		changed = changed || entries[i].Value != e.Value
	}
	if p := m.pages[n]; changed {
		p.encoded = m.format.encode(entries, m.spill)
		copy(p.entries, entries)
	}
	return changed
}

// All yields the entries in order. Meanwhile values may be set, but no name may be added.
func (m *Map[V]) All() iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		for n := range m.Pages() {
			for name, v := range m.Page(n) {
				if !yield(name, v) {
					return
				}
			}
		}
	}
}

// Empty reports whether there is no entry.
func (m *Map[V]) Empty() bool {
	for n := range m.Pages() {
		if len(m.EncodedPage(n)) > 0 {
			return false
		}
	}
	return true
}

// AppendPage adds a copy of another Map's next page. It comes before any other use of the Map.
func (m *Map[V]) AppendPage(encoded []byte) {
	if len(m.pages) == 1 && m.Empty() {
		m.pages[0].encoded = m.spill.keep(encoded)
	} else if len(encoded) > 0 {
		m.pages = append(m.pages, &page[V]{from: firstName(encoded), encoded: m.spill.keep(encoded)})
	}
}
