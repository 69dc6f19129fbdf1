package seal

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"
	"github.com/zeebo/xxh3"

	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/recipe"
	"mete/internal/runs"
)

// A seal's history says how its release differs from those before it, so that a peer's reads can follow the change.
//
// It is a list of changes, the newest first. Each leads from one seal to the next, so a peer that has missed some
// releases reads a longer beginning of the list. After a rollback, two changes lead to one seal; see Change.Aside. A change has three DEFLATE streams, any of which may be absent:
//
//	names    a patch (recipe.Diff) to the listing, unzipped and with its times of writing
//	entries  a patch to the table
//	runs     a runs.Map
//
// All of it is only hints. The trailer's hashes judge a patched listing or table, and the table judges a piece that is built from runs.

// History is the trailer's index of those changes. The zero value has none.
type History struct {
	Changes []Change `json:"changes"`
	// Head is the beginning of their bytes, which a peer gets with the trailer. The rest lies at Offset, where a chunk begins.
	Head   []byte `json:"head"`
	Offset int64  `json:"offset"`
}

// A Change leads to a seal from the one before it.
type Change struct {
	// Listing and Table name the earlier seal's. They only find a change: nothing is believed for them.
	Listing uint32 `json:"listing"`
	Table   uint32 `json:"table"`
	// Edition, if not zero, is the earlier seal's; see Trailer.Edition.
	Edition uint32 `json:"edition,omitempty"`
	// Aside says that the change leads to the same seal as the one before it in the list, and that no later one leads to its own beginning.
	Aside bool `json:"aside,omitempty"`
	// Sizes are those of its streams, and XXH3 is the low half of the hash of all three.
	Sizes [streams]uint32 `json:"sizes"`
	XXH3  uint32          `json:"xxh3"`
	// SHA256 is the beginning of that hash of all three, so that peers can take them from each other; see Vouched.
	SHA256 []byte `json:"sha256,omitempty"`
	// Spares is about how many chunks its runs and entries spare a fleet.
	Spares int64 `json:"spares"`
}

const (
	namesStream = iota
	entriesStream
	runsStream
	streams
)

// A history has at most so many changes and bytes. The oldest are dropped.
const maxChanges, maxHistoryBytes = 32, 64 << 20

func (c Change) size() int64 { return int64(c.Sizes[0]) + int64(c.Sizes[1]) + int64(c.Sizes[2]) }

// size is the length of the newest n changes.
func (h History) size(n int) (size int64) {
	for _, c := range h.Changes[:n] {
		size += c.size()
	}
	return size
}

func (h History) valid() bool {
	return len(h.Changes) <= maxChanges && h.size(len(h.Changes)) <= maxHistoryBytes && h.Offset >= 0 && h.Offset < 1<<50 &&
		!slices.ContainsFunc(h.Changes, func(c Change) bool { return c.Spares < 0 || c.Spares > 1<<50 })
}

// History returns the zero value for a seal that has none, or one that is past the limits.
func (t *Trailer) History() History {
	if !t.index.History.valid() {
		return History{}
	}
	return t.index.History
}

// Cost is how many chunks a peer must read for the newest n changes.
func (h History) Cost(n, chunkSize int) int64 {
	return (max(h.size(n)-int64(len(h.Head)), 0) + int64(chunkSize) - 1) / int64(chunkSize)
}

// route returns those of the newest n changes that lead here from where the last of them begins, the newest first.
func (h History) route(n int) (route []int) {
	for nth, c := range h.Changes[:n] {
		if !c.Aside {
			route = append(route, nth)
		} else if nth == n-1 {
			route = append(route[:max(len(route)-1, 0)], nth)
		}
	}
	return route
}

// Spares is about how many chunks the newest n changes spare a fleet, at best.
func (h History) Spares(n int) (chunks int64) {
	for _, nth := range h.route(n) {
		chunks = max(chunks, h.Changes[nth].Spares)
	}
	return chunks
}

// Read returns the bytes of the newest n changes, from a seal of sealSize bytes. It calls readAt at most once, and fails only if that does.
func (h History) Read(n int, sealSize int64, readAt func(off int64, buf []byte) error) ([]byte, error) {
	rest := h.size(n) - int64(len(h.Head))
	if rest <= 0 || h.Offset+rest > sealSize {
		return h.Head, nil
	}
	b := append(make([]byte, 0, h.size(n)), h.Head...)[:h.size(n)]
	return b, readAt(h.Offset, b[len(h.Head):])
}

// Holds reports whether some bytes begin with the newest n changes, undamaged.
func (h History) Holds(n int, b []byte) bool {
	for _, c := range h.Changes[:n] {
		if c.size() > int64(len(b)) || uint32(xxh3.Hash(b[:c.size()])) != c.XXH3 || c.SHA256 != nil && !bytes.Equal(hashChange(b[:c.size()]), c.SHA256) {
			return false
		}
		b = b[c.size():]
	}
	return true
}

// stream unzips one stream of the nth change, from bytes that Holds has accepted. It returns nil if that is absent, damaged or over limit.
func (h History) stream(b []byte, nth, stream int, limit int64) []byte {
	sizes := h.Changes[nth].Sizes
	b = b[h.size(nth):]
	for _, size := range sizes[:stream] {
		b = b[size:]
	}
	return inflate(b[:sizes[stream]], limit)
}

// patch applies one stream of each change of a route, the oldest first. It returns nil if one of them does not apply.
func (h History) patch(old, b []byte, route []int, stream int, limit int64) []byte {
	for _, nth := range slices.Backward(route) {
		if old != nil {
			old, _ = recipe.Patch(old, h.stream(b, nth, stream, limit), limit)
		}
	}
	return old
}

// has reports whether each of the newest n changes has a stream.
func (h History) has(n, stream int) bool {
	return !slices.ContainsFunc(h.route(n), func(nth int) bool { return h.Changes[nth].Sizes[stream] == 0 })
}

// tableID names a table by the hashes of its pages. The ID of some more pages is this one's XOR theirs.
func tableID(pages []byte) (id uint32) {
	for hash := range slices.Chunk(pages, hashSize) {
		id ^= binary.BigEndian.Uint32(hash)
	}
	return id
}

// Edition tells apart seals that have one table, as those before and after a rename do. It is zero in a seal with no history.
func (t *Trailer) Edition() uint32 {
	if len(t.index.Unzipped) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(t.index.Unzipped)
}

// Since returns how many changes lead here from the seal of a job, given that job's SealPages and SealEdition. It returns 0 if the history does not have that seal.
func (h History) Since(sealPages []dataset.Hash, edition uint32) int {
	ids, id := map[uint32]bool{}, uint32(0)
	for _, hash := range sealPages { // the roots of any markers follow the pages
		id ^= tableID(hash[:])
		ids[id] = true
	}
	exact := 1 + slices.IndexFunc(h.Changes, func(c Change) bool { return ids[c.Table] && c.Edition == edition && edition != 0 })
	return cmp.Or(exact, 1+slices.IndexFunc(h.Changes, func(c Change) bool { return ids[c.Table] })) // earlier releases recorded no edition
}

// Runs returns those that lead back through the newest n changes, from bytes that Holds has accepted. A change that is malformed counts as having none.
func (h History) Runs(n int, b []byte) (all runs.Map) {
	for step, nth := range h.route(n) {
		m, _ := runs.Decode(h.stream(b, nth, runsStream, runs.MaxEncoded))
		if step > 0 {
			m = all.Through(m)
		}
		all = m
	}
	return all
}

// Table returns what the newest n changes make of an earlier table, or nil. The caller must check each page. size is that of this seal's table.
func (h History) Table(n int, b, old []byte, size int64) []byte {
	if !h.has(n, entriesStream) {
		return nil
	}
	return h.patch(old, b, h.route(n), entriesStream, 2*max(size, int64(len(old))))
}

// NextListing makes this seal's listing of an earlier one, if that costs no more reads than ReadListing. Otherwise, or if the result does
// not have the trailer's hash, it returns nil. It calls changes at most once, for the bytes of the newest n, and fails only if that does.
func (t *Trailer) NextListing(old []byte, sealSize int64, chunkSize int, changes func(n int) ([]byte, error)) ([]byte, error) {
	h, limit := t.History(), min(freeWeight+weightPerByte*sealSize, maxTextBytes)
	plain := inflate(old, limit)
	if (t.index.Unzipped == nil || t.isUnzippedListing(plain)) && t.IsListing(old) {
		return old, nil
	}
	id := uint32(xxh3.Hash(plain))
	n := 1 + slices.IndexFunc(h.Changes, func(c Change) bool { return c.Listing == id })
	if n == 0 || !h.has(n, namesStream) || (h.Cost(n, chunkSize)-1)*int64(chunkSize) >= t.index.Listing.Size+t.index.Writes.Size {
		return nil, nil
	}
	b, err := changes(n)
	if err != nil || !h.Holds(n, b) {
		return nil, err
	}
	route := h.route(n)
	if plain = h.patch(plain, b, route[1:], namesStream, limit); plain == nil {
		return nil, nil
	}
	// An unzipped listing may be a peer's largest buffer, so the new one is never in memory. One pass hashes it, and another zips it.
	last, sum, size := h.stream(b, route[0], namesStream, limit), sha256.New(), new(byteCount)
	if recipe.PatchTo(io.MultiWriter(sum, size), plain, last, limit) != nil || !bytes.Equal(sum.Sum(nil), t.index.Unzipped) || int64(*size) < t.index.Writes.Size {
		return nil, nil
	}
	z := newListingZipper(int64(*size)-t.index.Writes.Size, len(old)+len(old)/16)
	_ = recipe.PatchTo(z, plain, last, limit) // which has just succeeded
	listing, writes := z.finish()
	if leastSize(listingWeight(listing)) > sealSize {
		return nil, nil
	}
	return append(listing, writes...), nil
}

type byteCount int64

func (c *byteCount) Write(b []byte) (int, error) {
	*c += byteCount(len(b))
	return len(b), nil
}

// A listingZipper takes an unzipped listing. It zips the entries, and keeps the times of writing that follow them.
type listingZipper struct {
	entries int64 // bytes that are yet to come
	zipper  *flate.Writer
	zipped  *bytes.Buffer
	writes  []byte
}

func newListingZipper(entries int64, likelySize int) *listingZipper {
	z := &listingZipper{entries: entries, zipped: bytes.NewBuffer(make([]byte, 0, likelySize))}
	z.zipper, _ = flate.NewWriter(z.zipped, flate.BestSpeed) // the level is valid, and memory takes every write
	return z
}

func (z *listingZipper) Write(b []byte) (int, error) {
	n := min(int64(len(b)), z.entries)
	z.entries, z.writes = z.entries-n, append(z.writes, b[n:]...)
	_, err := z.zipper.Write(b[:n])
	return len(b), err
}

func (z *listingZipper) finish() (listing, writes []byte) {
	_ = z.zipper.Close()
	return z.zipped.Bytes(), z.writes
}

func (t *Trailer) isUnzippedListing(plain []byte) bool {
	sum := sha256.Sum256(plain)
	return plain != nil && bytes.Equal(sum[:], t.index.Unzipped) && int64(len(plain)) >= t.index.Writes.Size
}

// inflate unzips the stream with which b begins, and appends what follows it, as the times of writing follow a listing.
// It returns nil if the stream is damaged or over limit. A first pass finds the size, since a listing may be a peer's largest buffer.
func inflate(b []byte, limit int64) []byte {
	zipped := bytes.NewReader(b)
	size, err := io.Copy(io.Discard, io.LimitReader(flate.NewReader(zipped), limit+1))
	if err != nil || size > limit {
		return nil
	}
	plain := make([]byte, size, size+int64(zipped.Len()))
	_, _ = io.ReadFull(flate.NewReader(bytes.NewReader(b)), plain) // which has just succeeded
	return append(plain, b[len(b)-zipped.Len():]...)
}

// deflate makes one DEFLATE stream, on several cores. Each block ends on a byte, and may refer to the block before it.
func deflate(plain []byte, level int) (zipped []byte) {
	const blockSize, window = 1 << 20, 32 << 10
	blocks := len(plain)/blockSize + 1
	for block := range background.Ahead(blocks, func(i int, spare []byte) []byte {
		from, out := i*blockSize, bytes.NewBuffer(spare[:0])
		w, _ := flate.NewWriterDict(out, level, plain[max(from-window, 0):from]) // the level is valid, and memory takes every write
		if w.Write(plain[from:min(from+blockSize, len(plain))]); i < blocks-1 {
			w.Flush()
		} else {
			w.Close()
		}
		return out.Bytes()
	}) {
		zipped = append(zipped, block...)
	}
	return zipped
}
