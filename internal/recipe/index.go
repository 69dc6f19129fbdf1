package recipe

import (
	"context"
	"io"
	"iter"
	"math/rand/v2"
	"sync"
)

// An Index finds where in a base some bytes came from, however far they have moved.
//
// It holds one anchor for each stride of the base: a run of 64 bytes that has a rare hash.
// A piece that shares a stride or two with the base has the same anchors, and a rolling hash
// finds them. So the index reads a small sample of the base, and only new bytes are scanned.
type Index struct {
	anchors map[uint64]int64 // where each ends in the base, or ambiguous
}

const (
	// SampleSize is how much of each stride is read, and so the shortest stride.
	SampleSize = 1024
	// AnchorSize is how many bytes an anchor's hash depends on.
	AnchorSize = 64
	anchorBits = 6 // that are zero in its hash
	ambiguous  = -1
	maxPlaces  = 64
	samplers   = 8 // a cold disk answers several reads at once
)

// gear is the table of a rolling hash in which each byte is shifted out 64 bytes later.
var gear = func() (table [256]uint64) {
	random := rand.NewPCG(1, 2)
	for i := range table {
		table[i] = random.Uint64()
	}
	return table
}()

// Anchors yields the end of each anchor, and its hash. Seals hold some of them, so they must not change.
func Anchors(data []byte) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		var hash uint64
		for i, b := range data {
			if hash = hash<<1 + gear[b]; hash>>(64-anchorBits) == 0 && i >= AnchorSize && !yield(i, hash) {
				return
			}
		}
	}
}

// NewIndex samples a base. What it cannot read, or has not when ctx ends, it leaves out.
func NewIndex(ctx context.Context, base io.ReaderAt, size, stride int64) *Index {
	x := &Index{anchors: make(map[uint64]int64, size/stride)}
	var mu sync.Mutex
	var workers sync.WaitGroup
	for worker := range int64(samplers) {
		workers.Go(func() {
			sample := make([]byte, SampleSize)
			for at := worker * stride; at < size && ctx.Err() == nil; at += samplers * stride {
				n, _ := base.ReadAt(sample, at)
				for end, hash := range Anchors(sample[:n]) {
					mu.Lock()
					_, seen := x.anchors[hash]
					if x.anchors[hash] = at + int64(end); seen {
						x.anchors[hash] = ambiguous
					}
					mu.Unlock()
					break
				}
			}
		})
	}
	workers.Wait()
	return x
}

// places yields, for each anchor of a piece that the base has too, where the piece would begin there.
func (x *Index) places(piece []byte) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		if x == nil {
			return
		}
		seen := map[uint64]bool{} // or one line that recurs would outvote the rest
		for end, hash := range Anchors(piece) {
			if at, ok := x.anchors[hash]; ok && at != ambiguous && !seen[hash] {
				if seen[hash] = true; !yield(at-int64(end)) || len(seen) == maxPlaces {
					return
				}
			}
		}
	}
}
