package recipe

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// A Base is the older version of a file. It is only ever read.
type Base interface {
	io.ReaderAt
	Size() int64
	// Places returns where the piece at an offset may begin in the base, if a seal has said so. The base is then not searched.
	Places(offset int64, size int) []int64
	// Shifts are those that have been found so far.
	Shifts() *Shifts
	// Index is called only for a piece that is not where it was. It may return nil.
	Index() *Index
}

// An Encoder holds the buffers for one piece at a time. Its zero value is ready.
// A recipe that it returns is valid until its next call.
type Encoder struct {
	zstd           *zstd.Encoder
	old, body, out []byte
	table          []int32 // by the hash of some bytes of old: where they are, plus one
}

// Compress returns a recipe that needs no base, or nil if that would save too little.
func (e *Encoder) Compress(piece []byte) []byte { return e.pack(nil, piece, len(piece)) }

// Encode returns a recipe that copies from base, or nil if the piece has too little in common
// with it. offset is the piece's place in its own file.
func (e *Encoder) Encode(piece []byte, offset int64, base Base) []byte {
	places := base.Places(offset, len(piece))
	if len(places) == 0 {
		var whole []byte
		if whole, places = e.search(piece, offset, base); whole != nil {
			return whole
		}
	}
	windows := windowsAround(places, len(piece), base.Size())
	var err error
	if e.old, err = readWindows(e.old, base, windows); err != nil {
		return nil
	}
	return e.matched(piece, windows, len(piece)/32)
}

// Patch is Encode for a caller who has read the base at the piece's own offset. It returns nil unless that has half of the piece.
func (e *Encoder) Patch(piece []byte, offset int64, old []byte) []byte {
	if bytes.Equal(piece, old) {
		return e.Unmoved(piece, offset)
	}
	e.old = append(e.old[:0], old...)
	return e.matched(piece, []window{{offset, len(old)}}, len(piece)/2)
}

// matched returns the recipe that copies from e.old, which has some windows, provided that it copies more than least bytes.
func (e *Encoder) matched(piece []byte, windows []window, least int) []byte {
	steps, copied := e.match(piece), 0
	for _, s := range steps {
		copied += s.size
	}
	if copied <= least {
		return nil
	}
	return e.write(piece, trim(windows, steps), steps)
}

const (
	probeSize = 128 // the bytes that are compared at each end of a piece, before the rest is worth reading
	maxProbed = 5   // places for one piece
)

// A searching is the search of a base for one piece.
type searching struct {
	*Encoder
	piece          []byte
	offset         int64
	base           Base
	probed, places []int64 // where the piece may begin; places are those that have something of it
	head, tail     bool    // some place has that end of the piece
}

// search returns a recipe if the base has most of the piece in one place. Otherwise it returns the places at which the
// piece may begin there. Most pieces of a changed file have moved just as far as their neighbours, or not at all.
func (e *Encoder) search(piece []byte, offset int64, base Base) (recipe []byte, places []int64) {
	s := searching{Encoder: e, piece: piece, offset: offset, base: base}
	shifts := base.Shifts().around(offset)
	for n, shift := range append(shifts, 0) {
		if recipe := s.probe(offset+shift, n == 0 && len(shifts) == 2 && shifts[0] == shifts[1]); recipe != nil {
			return recipe, nil
		}
	}
	if s.head && s.tail {
		return nil, s.places
	} else if offset > int64(margin(len(piece))) || base.Size() > offset+int64(len(piece)+margin(len(piece))) {
		for place := range base.Index().places(piece) {
			if recipe := s.probe(place, false); recipe != nil {
				return recipe, nil
			}
			s.places = append(s.places, place)
		}
	}
	return nil, append(s.places, offset)
}

// probe returns a recipe if the base has both ends of the piece at a place, and most of what lies between them.
// If the place is likely, it reads all of that at once, since a busy disk takes long over each request.
func (s *searching) probe(place int64, likely bool) []byte {
	if len(s.probed) == maxProbed || slices.Contains(s.probed, place) {
		return nil
	}
	s.probed = append(s.probed, place)
	first, last := s.piece[:min(len(s.piece), probeSize)], s.piece[max(len(s.piece)-probeSize, 0):]
	var head, tail, whole bool
	if !likely {
		head, tail = s.has(first, place), s.has(last, place+int64(len(s.piece)-len(last)))
	}
	if likely || head && tail {
		whole = s.has(s.piece, place)
		head, tail = bytes.HasPrefix(s.old, first), bytes.HasSuffix(s.old, last)
	}
	if head || tail {
		s.places = append(s.places, place)
		s.base.Shifts().note(s.offset, place-s.offset)
	}
	if whole {
		return s.Unmoved(s.piece, place)
	} else if head && tail {
		return s.matched(s.piece, []window{{place, len(s.piece)}}, len(s.piece)/16*15)
	}
	s.head, s.tail = s.head || head, s.tail || tail
	return nil
}

// has reads the base at a place into s.old, and reports whether it has some bytes there.
func (s *searching) has(some []byte, place int64) bool {
	if s.old = s.old[:0]; place < 0 || place+int64(len(some)) > s.base.Size() {
		return false
	}
	var err error
	s.old, err = readWindows(s.old, s.base, []window{{place, len(some)}})
	return err == nil && bytes.Equal(s.old, some)
}

func (e *Encoder) write(piece []byte, windows []window, steps []step) []byte {
	e.body = appendBody(e.body[:0], piece, steps)
	return e.pack(windows, e.body, len(piece))
}

func (e *Encoder) pack(windows []window, body []byte, size int) []byte {
	if e.zstd == nil {
		var err error
		e.zstd, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(512<<10),
			zstd.WithLowerEncoderMem(true))
		if err != nil {
			panic(err) // the options are constant
		}
	}
	if e.out = e.zstd.EncodeAll(body, appendWindows(e.out[:0], windows)); len(e.out) >= size-size/32 {
		return nil
	}
	return e.out
}

// windowsAround covers the places that most others lie close to. The windows are in order, and apart.
func windowsAround(places []int64, size int, baseSize int64) (windows []window) {
	m := int64(margin(size))
	for len(places) > 0 && len(windows) < maxWindows {
		near := func(place int64) func(int64) bool {
			return func(other int64) bool { return max(place-other, other-place) < m/2 }
		}
		best := slices.MaxFunc(places, func(a, b int64) int { return count(places, near(a)) - count(places, near(b)) })
		places = slices.DeleteFunc(places, near(best))
		if from, to := max(best-m, 0), min(best+int64(size)+m, baseSize); from < to {
			windows = append(windows, window{from, int(to - from)})
		}
	}
	slices.SortFunc(windows, func(a, b window) int { return cmp.Compare(a.offset, b.offset) })
	for i := len(windows) - 1; i > 0; i-- {
		if a, b := &windows[i-1], windows[i]; a.offset+int64(a.size) >= b.offset {
			a.size = max(a.size, int(b.offset-a.offset)+b.size)
			windows = slices.Delete(windows, i, i+1)
		}
	}
	return windows
}

func count[T any](list []T, match func(T) bool) (n int) {
	for _, v := range list {
		if match(v) {
			n++
		}
	}
	return n
}

// trim cuts the windows down to what the steps use, and moves the steps to match.
func trim(windows []window, steps []step) (trimmed []window) {
	was := slices.Clone(steps)
	start, kept := 0, 0 // of this window among the others, before and after
	for _, w := range windows {
		end := start + w.size
		from, to := end, start
		for _, s := range was {
			if s.from < end && s.from+s.size > start {
				from, to = min(from, max(s.from, start)), max(to, min(s.from+s.size, end))
			}
		}
		for i, s := range was {
			if start <= s.from && s.from < end {
				steps[i].from = kept + s.from - from
			}
		}
		if from < to {
			trimmed, kept = append(trimmed, window{w.offset + int64(from-start), to - from}), kept+to-from
		}
		start = end
	}
	return trimmed
}

// The table holds the keySize bytes at every keyStride. A key is long, as text of four letters repeats itself by chance.
const keySize, keyStride = 32, 16

// match finds the stretches of a piece that e.old has too.
func (e *Encoder) match(piece []byte) (steps []step) {
	old := e.old
	width := bits.Len(uint(len(old)/keyStride)) + 1
	e.table = append(e.table[:0], make([]int32, 1<<width)...)
	for at := 0; at+keySize <= len(old); at += keyStride {
		e.table[hashKey(old[at:])>>(64-width)] = int32(at + 1)
	}
	done, shift := 0, 0
	for at := 0; at+keySize <= len(piece); {
		// After a few changed bytes, the last match usually goes on.
		from := min(at+shift, len(old))
		size := commonPrefix(piece[at:], old[from:])
		if other := int(e.table[hashKey(piece[at:])>>(64-width)]) - 1; other >= 0 && other != from {
			if n := commonPrefix(piece[at:], old[other:]); n > size {
				from, size = other, n
			}
		}
		if size < leastCopy {
			at += 1 + keyStride*min((at-done)>>10, 4) // faster through new bytes, and still out of step with the table
			continue
		}
		for at > done && from > 0 && piece[at-1] == old[from-1] {
			at, from, size = at-1, from-1, size+1
		}
		steps = append(steps, step{at - done, from, size})
		shift, done = from-at, at+size
		at = done
	}
	return steps
}

func hashKey(b []byte) (h uint64) {
	for i := 0; i < keySize; i += 8 {
		h = (bits.RotateLeft64(h, 29) ^ binary.LittleEndian.Uint64(b[i:])) * 0x9e3779b97f4a7c15
	}
	return h
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// Compressible guesses from a sample whether Compress is worth a try. It takes microseconds.
func Compressible(piece []byte) bool {
	const parts, part = 8, 256
	if len(piece) < part {
		return false
	}
	var counts [256]uint16
	n, pairs := 0, 0 // bytes seen, and pairs of them that are equal
	for at := 0; at+part <= len(piece); at += max(len(piece)/parts, min(len(piece)/3, 4*part), part) {
		for _, b := range piece[at : at+part] {
			pairs += int(counts[b])
			counts[b]++
		}
		n += part
	}
	return 256*pairs > n*(n-1)/2*9/8 // an eighth more than random bytes have
}
