package seal

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/recipe"
	"mete/internal/runs"
)

// This file is the publisher's side of history.go. It keeps each release's fingerprints, and works out the next change.
//
// The fingerprints are a section that only the next seal reads. For each file in the listing whose runs.RecordsSize
// is not zero, it has a byte, and then those records. The byte is 1, or 0 if the file was not read and the records are empty.

// Tracking asks for a seal that has fingerprints and a history.
type Tracking struct {
	// Before is the seal of the last release. It is nil for the first.
	Before *Before
	// InUse is the seal of the release that the fleet is on, if that is an earlier one, as after a rollback. It may be nil.
	InUse *Before
	// Peers is about how many will read the history.
	Peers int
}

// prints is the trailer's note of the fingerprints. They need no strong hash, as a wrong one gives only a wrong hint.
type prints struct {
	Offset int64  `json:"offset"`
	Block  int    `json:"block"`
	XXH3   uint64 `json:"xxh3,string"`
}

// printsSize is how much of that section a file has.
func printsSize(f dataset.File, block int) int64 {
	size := runs.RecordsSize(f.Size, block)
	return size + min(size, 1)
}

// A tracker follows the files of one seal while they are hashed. A nil one does nothing.
type tracker struct {
	Tracking
	block   int
	overlap int            // that each window needs
	section []byte         // of fingerprints
	parts   map[int][]byte // of that, by file
	origins []*origin      // that of Before, and then that of InUse; either may be absent

	mu sync.Mutex
}

// An origin is a seal from which a change is to lead.
type origin struct {
	*Before
	matcher *runs.Matcher
	found   map[int][]runs.Run // by file, for each that was read; under the tracker's lock
}

func newTracker(s Subject, layout *dataset.Layout) *tracker {
	if s.Tracking == nil {
		return nil
	}
	t := &tracker{Tracking: *s.Tracking, block: runs.BlockSize(layout.Bytes(), s.ChunkSize), parts: map[int][]byte{}}
	for _, before := range []*Before{t.Before, t.InUse} {
		if before == nil || t.Before == nil {
			break
		}
		t.origins = append(t.origins, &origin{before, runs.NewMatcher(before.prints), map[int][]runs.Run{}})
		if len(before.prints) == 0 {
			continue
		}
		// With another size, the files that are not read would lose their fingerprints.
		old := before.prints[0].Block
		if t.overlap = max(t.overlap, old); before == t.Before && old <= 4*t.block && t.block <= 4*old {
			t.block = old
		}
	}
	t.overlap = max(t.overlap, t.block)
	var length int64
	for f := range layout.Files.Values() {
		length += printsSize(f, t.block)
	}
	t.section = make([]byte, length)
	rest := t.section
	for file, f := range layout.Files.All() {
		if size := printsSize(f, t.block); size > 0 {
			t.parts[file], rest = rest[:size], rest[size:]
		}
	}
	return t
}

// follows reports whether a file is to have fingerprints.
func (t *tracker) follows(file int) bool { return t != nil && t.parts[file] != nil }

// carry gives a file that is not read the fingerprints that it had, and reports whether it now has all that it needs. pieces are its hashes.
func (t *tracker) carry(file int, f dataset.File, pieces []byte) bool {
	if !t.follows(file) {
		return true
	} else if t.Before == nil || !bytes.Equal(t.Before.pieces[f.Name], pieces) {
		return false
	}
	had := t.origins[0].matcher.Prints(f.Name)
	if had == nil || had.Block != t.block || had.Size != f.Size {
		return false
	}
	t.parts[file][0] = 1
	copy(t.parts[file][1:], had.Records)
	return t.InUse == nil || bytes.Equal(t.InUse.pieces[f.Name], pieces)
}

// add takes a window of a file that it follows. It is called from many goroutines.
func (t *tracker) add(file int, f dataset.File, w runs.Window) {
	p := runs.Prints{File: runs.File{Name: f.Name, Size: f.Size}, Block: t.block, Records: t.parts[file][1:]}
	p.Add(w)
	found := make([][]runs.Run, len(t.origins))
	for n, o := range t.origins {
		found[n] = o.matcher.Match(p, w)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.parts[file][0] = 1
	for n, o := range t.origins {
		o.found[file] = append(o.found[file], found[n]...)
	}
}

// Runs returns those that lead from one of Files back to the seal before, in whole chunks. There are none unless the file was read.
func (h *Hashed) Runs(file int) []runs.Run {
	if h.tracker == nil || h.tracker.Before == nil {
		return nil
	}
	return h.runsTo(h.tracker.origins[0], file)
}

func (h *Hashed) runsTo(o *origin, file int) []runs.Run {
	return runs.WholeChunks(runs.Join(slices.Clone(o.found[file])), h.Files[file].Size, int64(h.subject.ChunkSize))
}

// changedRuns returns the runs that peers have a use for, and about how many chunks those spare them.
func (h *Hashed) changedRuns(o *origin) (m runs.Map, spared int64) {
	pieceSize, chunkSize := int64(h.layout.PieceSize()), int64(h.subject.ChunkSize)
	m = runs.Map{}
	for file := range o.found {
		f, now, found := h.Files[file], h.Pieces(file), h.runsTo(o, file)
		was := o.pieces[f.Name]
		// Peers find a small file that was only renamed by its hash.
		renamed := len(found) == 1 && found[0].Size == f.Size && bytes.Equal(o.pieces[found[0].Source.Name], now)
		if bytes.Equal(was, now) || f.Size <= pieceSize && (len(found) == 0 || renamed) {
			continue
		}
		m[runs.File{Name: f.Name, Size: f.Size}] = found
		for at, from := 0, int64(0); at < len(now) && !renamed; at, from = at+hashSize, from+pieceSize {
			if !bytes.HasPrefix(was[min(at, len(was)):], now[at:at+hashSize]) {
				for r := range runs.Within(found, from, from+pieceSize) {
					spared += r.Size
				}
			}
		}
	}
	return m, (spared + chunkSize - 1) / chunkSize
}

// unzipEarlier begins to unzip the listing of the seal before, if there is one, and returns a function that awaits it.
func (t *tracker) unzipEarlier() func() []byte {
	plain := sync.OnceValue(func() []byte {
		if t == nil || t.Before == nil {
			return nil
		}
		return inflate(t.Before.listing, maxTextBytes)
	})
	go plain()
	return plain
}

// history returns the changes that lead to this seal, and their bytes. old and plain are the unzipped listings
// of the seal before and of this one, and zipped is the size of this one's as it is stored.
func (h *Hashed) history(old, plain []byte, zipped int, pages []byte) ([]Change, []byte) {
	t := h.tracker
	if t.Before == nil {
		return nil, nil
	} else if bytes.Equal(old, plain) && bytes.Equal(t.Before.pages, pages) {
		return t.Before.history.Changes, t.Before.changes
	}
	c, b := h.changeFrom(t.origins[0], old, plain, zipped)
	all := History{Changes: []Change{c}}
	if t.InUse != nil {
		aside, more := h.changeFrom(t.origins[1], inflate(t.InUse.listing, maxTextBytes), plain, zipped)
		aside.Aside = true
		all.Changes, b = append(all.Changes, aside), append(b, more...)
	}
	all.Changes = append(all.Changes, t.Before.history.Changes...)
	for !all.valid() {
		all.Changes = all.Changes[:len(all.Changes)-1]
	}
	return all.Changes, append(b, t.Before.changes...)[:all.size(len(all.Changes))]
}

// changeFrom returns the change that leads to this seal from one whose unzipped listing is old, and its bytes.
func (h *Hashed) changeFrom(before *origin, old, plain []byte, zipped int) (Change, []byte) {
	c := Change{Listing: uint32(xxh3.Hash(old)), Table: tableID(before.pages), Edition: before.edition}
	var parts [streams][]byte
	var work sync.WaitGroup
	work.Go(func() { parts[namesStream] = patchUnder(zipped, old, plain) })
	work.Go(func() {
		parts[entriesStream] = patchUnder(len(h.table)/(2*Buyers(h.tracker.Peers)), before.table, h.table)
	})
	m, spared := h.changedRuns(before)
	if len(m) > 0 {
		parts[runsStream] = deflate(m.Encode(int64(h.subject.ChunkSize)), flate.DefaultCompression)
	}
	if work.Wait(); parts[entriesStream] != nil {
		spared += int64(len(h.table) / h.subject.ChunkSize)
	}
	b := slices.Concat(parts[:]...)
	for i, part := range parts {
		c.Sizes[i] = uint32(len(part))
	}
	c.Spares, c.XXH3 = spared, uint32(xxh3.Hash(b))
	return c, b
}

// Buyers is about how many of a fleet's peers read the newest change from the vault. The others take it from those.
func Buyers(peers int) int { return min(max(peers, 1), 3) }

// patchUnder returns a zipped patch, or nil if that would not be shorter than limit.
func patchUnder(limit int, old, now []byte) []byte {
	const bestZip = 4 // which is more than names or hashes allow
	if patch := recipe.Diff(old, now); len(patch) < bestZip*limit {
		if patch = deflate(patch, flate.DefaultCompression); len(patch) < limit {
			return patch
		}
	}
	return nil
}

// track notes the history and the fingerprints in an index that is otherwise complete, and returns their sections, which are to lie from an offset on.
func (h *Hashed) track(x *index, old, plain []byte, offset int) (sections [][]byte) {
	t, chunk := h.tracker, h.subject.ChunkSize
	sum := sha256.Sum256(plain)
	x.Unzipped, x.Prints = sum[:], prints{int64(offset), t.block, xxh3.Hash(t.section)}
	changes, b := h.history(old, plain, int(x.Listing.Size+x.Writes.Size), x.Pages)
	if len(changes) == 0 {
		return [][]byte{t.section}
	}
	changes, rest := slices.Clone(changes), b
	for n, c := range changes { // the seal before may be of a release that gave its changes no strong hash
		changes[n].SHA256, rest = hashChange(rest[:c.size()]), rest[c.size():]
	}
	offset += len(t.section)
	padding := make([]byte, (chunk-offset%chunk)%chunk)
	x.History = History{Changes: changes, Offset: int64(offset + len(padding))}
	if x.fillHead(b, chunk); len(x.History.Head) == len(b) {
		padding = nil
	}
	return [][]byte{t.section, padding, b[len(x.History.Head):]}
}

// fillHead puts in History.Head as much of the changes as the trailer's last chunk has room for, since every peer pays for that chunk anyway.
func (x *index) fillHead(changes []byte, chunk int) {
	size := func() int { return len(zip(x)) + footerSize }
	bare := size()
	limit := (bare + chunk - 1) / chunk * chunk
	for head := min(len(changes), limit-bare, maxHead); head > 0; {
		x.History.Head = changes[:head]
		over := size() - limit
		if over <= 0 {
			return
		}
		head -= over + head/64
	}
	x.History.Head = nil
}

// maxHead bounds History.Head, however large a chunk is.
const maxHead = 64 << 10
