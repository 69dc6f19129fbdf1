package recipe

import (
	"context"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// An Index finds where in a base some bytes came from, however far they have moved.
// Reads are dear on a cold disk, so it tries three ways, the cheapest first:
//
//  1. A piece has usually moved as far as the nearest one whose place is known.
//  2. If not, the base is sampled around that guess, ever more widely, for a limited time.
//  3. If many pieces are missed all the same, its owner may Fill it in the background.
//
// A sample gives one anchor for each stride of the base: a run of 64 bytes that has a rare hash.
// A piece that shares a stride or two with the base has the same anchors, and a rolling hash finds them.
//
// Its methods may be called concurrently.
type Index struct {
	base   io.ReaderAt
	stride int64

	sampling sync.Mutex // held while reading, so that no search misses what another is about to add
	sampled  []bool     // by stride

	mu            sync.RWMutex
	shifts        []int64          // for every few strides of the new file: how far back they lie in the base, or unknown
	anchors       map[uint64]int64 // where each ends in the base, or ambiguous
	unsampled     int              // strides
	patience      time.Duration    // left for searches that come to nothing
	found, missed int              // pieces
}

const (
	// SampleSize is how much of each stride is read, and so the shortest stride.
	SampleSize = 1024
	anchorSize = 64
	anchorBits = 6 // that are zero in its hash
	ambiguous  = -1
	unknown    = math.MinInt64
	maxPlaces  = 64
	samplers   = 16 // a cold disk answers several reads at once
	perShift   = 8  // strides

	firstSearch   = 32 // samples
	longestSearch = 500 * time.Millisecond
	patience      = 2 * time.Second
)

// gear is the table of a rolling hash in which each byte is shifted out 64 bytes later.
var gear = func() (table [256]uint64) {
	random := rand.NewPCG(1, 2)
	for i := range table {
		table[i] = random.Uint64()
	}
	return table
}()

// anchorsIn yields the end of each anchor, and its hash.
func anchorsIn(data []byte) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		var hash uint64
		for i, b := range data {
			if hash = hash<<1 + gear[b]; hash>>(64-anchorBits) == 0 && i >= anchorSize && !yield(i, hash) {
				return
			}
		}
	}
}

// NewIndex reads nothing yet.
func NewIndex(base io.ReaderAt, size, stride int64) *Index {
	strides := int((size + stride - 1) / stride)
	return &Index{base: base, stride: stride, shifts: slices.Repeat([]int64{unknown}, strides/perShift+1),
		anchors: map[uint64]int64{}, sampled: make([]bool, strides), unsampled: strides, patience: patience}
}

// Learn takes a hint from a recipe that gave the piece at this offset.
func (x *Index) Learn(offset int64, recipe []byte) {
	in := reader{rest: recipe}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.found++; in.number(maxWindows) == 1 { // of several, there is no telling which is the piece's start
		x.shifts[x.slot(offset)] = offset - in.number(1<<60)
	}
}

func (x *Index) slot(offset int64) int {
	return int(min(offset/x.stride/perShift, int64(len(x.shifts)-1)))
}

// guesses returns where a piece would be if it had moved like the nearest known one on either side, or not at all.
func (x *Index) guesses(offset int64) (places []int64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	at := x.slot(offset)
	for _, step := range []int{-1, 1} {
		i := at + max(step, 0)
		for i >= 0 && i < len(x.shifts) && x.shifts[i] == unknown {
			i += step
		}
		if i >= 0 && i < len(x.shifts) {
			places = append(places, offset-x.shifts[i])
		}
	}
	return slices.Compact(append(places, offset))
}

// search returns, for each anchor of a piece that the base has too, where the piece would begin there.
// It looks until both ends of the piece are found, or else for as long as patience allows.
func (x *Index) search(piece []byte, guess int64) (places []int64, whole bool) {
	began, middle := time.Now(), guess+int64(len(piece)/2)
	x.sample(middle, firstSearch, firstSearch/2)
	for count := firstSearch; ; count *= 2 {
		if places, whole = x.places(piece); whole {
			return places, true
		}
		if x.giveUp(time.Since(began), len(places) > 0) {
			return places, false
		}
		x.sample(middle, count, math.MaxInt)
	}
}

// giveUp reports whether a search is to end, and if so counts it.
func (x *Index) giveUp(took time.Duration, foundPart bool) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	left := x.patience
	if foundPart { // the rest is probably new
		left -= patience / 2
	}
	if x.unsampled > 0 && 2*took < min(left, longestSearch) {
		return false
	}
	if left > 0 {
		x.patience -= took
	}
	if !foundPart {
		x.missed++
	}
	return true
}

// Wanting reports whether it would pay to Fill the index.
func (x *Index) Wanting() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.unsampled > 0 && x.missed > 4+x.found/64
}

// Fill samples the rest of the base, unless ctx ends first.
func (x *Index) Fill(ctx context.Context) {
	for i := 0; i < len(x.sampled)+firstSearch && ctx.Err() == nil; i += 2 * firstSearch {
		x.sample(int64(i)*x.stride, 2*firstSearch, firstSearch)
	}
}

// sample reads about count of the strides that have not been, nearest to a place first, and no further than so many away.
func (x *Index) sample(place int64, count, furthest int) {
	x.sampling.Lock()
	defer x.sampling.Unlock()
	var strides []int
	middle := int(min(max(place/x.stride, 0), int64(len(x.sampled))))
	for d := 0; d < min(furthest, len(x.sampled)) && len(strides) < count; d++ {
		for _, i := range [...]int{middle + d, middle - d - 1} {
			if i >= 0 && i < len(x.sampled) && !x.sampled[i] {
				x.sampled[i], strides = true, append(strides, i)
			}
		}
	}
	var workers sync.WaitGroup
	for worker := range min(samplers, len(strides)) {
		workers.Go(func() {
			buf := make([]byte, SampleSize)
			for n := worker; n < len(strides); n += samplers {
				x.read(int64(strides[n])*x.stride, buf)
			}
		})
	}
	workers.Wait()
}

// read takes one sample. What cannot be read is left out.
func (x *Index) read(at int64, buf []byte) {
	n, _ := x.base.ReadAt(buf, at)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unsampled--
	for end, hash := range anchorsIn(buf[:n]) {
		_, seen := x.anchors[hash]
		if x.anchors[hash] = at + int64(end); seen {
			x.anchors[hash] = ambiguous
		}
		return
	}
}

func (x *Index) places(piece []byte) (places []int64, whole bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	first, last := len(piece), 0
	seen := map[uint64]bool{} // or one line that recurs would outvote the rest
	for end, hash := range anchorsIn(piece) {
		if at, ok := x.anchors[hash]; ok && at != ambiguous && !seen[hash] && len(places) < maxPlaces {
			seen[hash], places = true, append(places, at-int64(end))
			first, last = min(first, end), end
		}
	}
	return places, len(places) > 0 && int64(max(first, len(piece)-last)) <= x.stride+SampleSize
}
