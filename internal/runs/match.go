package runs

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"mete/internal/recipe"
)

// A Matcher finds the bytes of an earlier release in a new one. It needs only the earlier one's Prints. Its methods may be called concurrently.
type Matcher struct {
	old []Prints // in order of name

	indexing   sync.Once
	firstGroup []int64 // of each old file, if the groups of all are numbered in a row
	// slots is a hash table of the anchors. Each has 32 bits of an anchor's hash, and the number of its group plus one.
	slots []uint64
}

// NewMatcher takes the Prints of a release in order of name. All have the same Block.
func NewMatcher(old []Prints) *Matcher { return &Matcher{old: old} }

// Prints returns those of an old file, or nil.
func (m *Matcher) Prints(name string) *Prints {
	if i, ok := slices.BinarySearchFunc(m.old, name, func(p Prints, name string) int { return strings.Compare(p.Name, name) }); ok {
		return &m.old[i]
	}
	return nil
}

// maxAlike is how many groups with the same anchor are kept and tried.
const maxAlike = 4

// index is not called until some bytes are found not to be where they were.
func (m *Matcher) index() {
	var groups int64
	for _, p := range m.old {
		m.firstGroup, groups = append(m.firstGroup, groups), groups+int64(len(p.Records)/recordSize)
	}
	m.slots = make([]uint64, 1<<bits.Len64(uint64(groups+groups/2)))
	for file, p := range m.old {
		for group := range int64(len(p.Records) / recordSize) {
			key, _ := p.anchor(group)
			tag, alike := tagOf(key), 0
			for slot := range m.probe(key) {
				if key == 0 || alike == maxAlike {
					break
				} else if *slot == 0 {
					*slot = tag | uint64(m.firstGroup[file]+group+1)
					break
				} else if *slot>>32<<32 == tag {
					alike++
				}
			}
		}
	}
}

func tagOf(key uint64) uint64 { return key >> 24 << 32 }

// probe yields the slots in which a key may lie.
func (m *Matcher) probe(key uint64) iter.Seq[*uint64] {
	const maxProbes = 64 // which bounds the time that a damaged or hostile seal can take
	return func(yield func(*uint64) bool) {
		home := int(key * 0x9e3779b97f4a7c15 >> 33)
		for i := 0; i < maxProbes && yield(&m.slots[(home+i)&(len(m.slots)-1)]); i++ {
		}
	}
}

// A lead is a guess that the new bytes at each offset were at that offset plus shift, in an old file.
type lead struct {
	old   *Prints
	shift int64
}

// leads yields one for each old anchor that some new bytes have, with the block that has it.
func (m *Matcher) leads(offset int64, data []byte) iter.Seq2[lead, int64] {
	m.indexing.Do(m.index)
	return func(yield func(lead, int64) bool) {
		var last uint64
		for end, hash := range recipe.Anchors(data) {
			key := anchorKey(hash)
			if key == last { // bytes that repeat may be all anchors
				continue
			}
			last = key
			for slot := range m.probe(key) {
				if *slot == 0 {
					break
				} else if *slot>>32<<32 != tagOf(key) {
					continue
				}
				group := int64(uint32(*slot)) - 1
				file := sort.Search(len(m.old), func(i int) bool { return m.firstGroup[i] > group }) - 1
				group -= m.firstGroup[file]
				if had, oldEnd := m.old[file].anchor(group); had == key && !yield(lead{&m.old[file], oldEnd - offset - int64(end)}, group*groupBlocks) {
					return
				}
			}
		}
	}
}

// Match returns the runs in a window of a new file, whose Prints have had that window added. Join makes a list of those of all windows.
func (m *Matcher) Match(file Prints, w Window) []Run {
	if len(m.old) == 0 {
		return nil
	}
	s := search{file: file, Window: w, done: w.Offset}
	home := lead{old: m.Prints(file.Name)} // that nothing has moved
	block := int64(m.old[0].Block)
	for at := w.Offset; at < w.end(); at = max(at+block, s.done) {
		if s.last != home && s.followFrom(s.last, at) || s.followFrom(home, at) {
			at = s.done - block
		} else if from := max(at-recipe.AnchorSize, w.Offset); s.worthScanning(at, block) {
			tries := 0
			for l, n := range m.leads(from, w.Data[from-w.Offset:min(at+block, w.end())-w.Offset]) {
				if tries++; s.follow(l, n) || tries == 2*maxAlike {
					break
				}
			}
		}
	}
	return s.runs
}

// A search goes through one window, from its start.
type search struct {
	Window
	file Prints
	runs []Run
	done int64 // the end of the last run
	last lead  // that it followed
}

// worthScanning spares most of the search for anchors in a long stretch of new bytes, as in a compressed file. A match
// is followed backwards too, so that loses only runs of under 16 groups which have new bytes for several groups before them.
func (s *search) worthScanning(at, block int64) bool {
	group := groupBlocks * block
	passed := (at - s.done) / group
	return passed < 6 || passed%16 >= 14 || s.end()-at < 3*group
}

// followFrom is follow for the first block that a lead puts at or after an offset.
func (s *search) followFrom(l lead, at int64) bool {
	return l.old != nil && s.follow(l, (max(at+l.shift, 0)+int64(l.old.Block)-1)/int64(l.old.Block))
}

// follow adds the longest run around an old block, and reports whether that block is where the lead says and adds anything.
func (s *search) follow(l lead, block int64) bool {
	if _, to := l.old.span(block); to-l.shift <= s.done || !s.has(l, block) {
		return false
	}
	first, last := block, block
	for first*int64(l.old.Block)-l.shift > s.done && s.has(l, first-1) {
		first--
	}
	for s.has(l, last+1) {
		last++
	}
	from, _ := l.old.span(first)
	_, to := l.old.span(last)
	s.runs = append(s.runs, Run{from - l.shift, from, to - from, &l.old.File})
	s.done, s.last = to-l.shift, l
	return true
}

// has reports whether the window has an old block where a lead says.
func (s *search) has(l lead, block int64) bool {
	from, to := l.old.span(block)
	if from, to = from-l.shift, to-l.shift; block < 0 || from >= to || from < s.Offset || to > s.end() {
		return false
	}
	want, n := binary.LittleEndian.Uint32(l.old.sum(block)), from/int64(s.file.Block)
	if ownFrom, ownTo := s.file.span(n); ownFrom == from && ownTo == to && to > s.Offset+int64(s.Overlap) { // Add has hashed these very bytes
		return binary.LittleEndian.Uint32(s.file.sum(n)) == want
	}
	return uint32(xxh3.Hash(s.Data[from-s.Offset:to-s.Offset])) == want
}
