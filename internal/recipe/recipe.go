// Package recipe writes a piece as copies from an older version of its file, the base,
// and literal bytes, under zstd. With no base that is plain compression.
//
// A recipe is:
//
//	a count of windows, at most three
//	each window's offset and length in the base
//	a zstd frame of the body
//
// With no windows the body is the piece. Otherwise it is the length of the steps, the
// steps, and the literals. A step takes some literals, and then some bytes from the windows,
// laid end to end. The literals that are left over come last. All numbers are varints.
//
// A Blocks is another form of recipe.
//
// Nothing here says that the result is right: the recipe may be a liar's, and the base
// rotten or another version. The caller checks it against the piece's root. What this package
// promises is that any input costs a few reads, and time and memory in step with the piece.
package recipe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// MaxPiece is the longest piece that is worth the memory to encode.
const MaxPiece = 8 << 20

const (
	maxWindows = 3
	// leastCopy is longer than any step, so a body is never much longer than its piece.
	leastCopy = 24
	bodySlack = 64
)

// margin is how far a window reaches to either side of where a piece is thought to lie.
func margin(size int) int { return min(max(size/2, 4<<10), 128<<10) }

// reach is the most that a recipe for a piece of this size may read from the base.
func reach(size int) int { return maxWindows * (size + 2*margin(size)) }

// A window is a stretch of the base.
type window struct {
	offset int64
	size   int
}

// A step takes so many literals, and then size bytes that begin at from in the windows.
type step struct{ literals, from, size int }

// ErrMalformed is what Decode returns for bytes that no Encoder would write for such a piece.
var ErrMalformed = errors.New("malformed recipe")

// UsesBase reports whether a recipe copies anything.
func UsesBase(recipe []byte) bool { return len(recipe) > 0 && recipe[0] != 0 }

// A Decoder holds the buffers for one Decode at a time. Its zero value is ready.
type Decoder struct {
	zstd      *zstd.Decoder
	body, old []byte
}

// Decode fills piece exactly, or fails. It returns how many of the bytes came from base, which may be nil.
func (d *Decoder) Decode(piece, recipe []byte, base io.ReaderAt) (copied int, err error) {
	if len(recipe) >= len(piece) {
		return 0, ErrMalformed
	}
	in := reader{rest: recipe}
	windows, room := make([]window, in.number(maxWindows)), reach(len(piece))
	for i := range windows {
		windows[i] = window{offset: in.number(1 << 60), size: int(in.number(int64(room)))}
		room -= windows[i].size
	}
	if in.failed {
		return 0, ErrMalformed
	}
	if len(windows) == 0 {
		whole, err := d.inflate(piece[:0:len(piece)], in.rest)
		if err == nil && len(whole) != len(piece) {
			err = ErrMalformed
		}
		copy(piece, whole) // in case zstd has moved it
		return 0, err
	}
	if base == nil {
		return 0, errors.New("the recipe needs a base, and there is none")
	}
	longest := len(piece) + bodySlack
	d.body = slices.Grow(d.body[:0], longest)
	body, err := d.inflate(d.body[:0:longest], in.rest)
	if err != nil {
		return 0, err
	}
	if d.old, err = readWindows(d.old, base, windows); err != nil {
		return 0, err
	}
	return follow(piece, body, d.old)
}

// inflate stops within a block of the capacity of to, however much the frame holds.
func (d *Decoder) inflate(to, frame []byte) (_ []byte, err error) {
	if d.zstd == nil {
		d.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(2*MaxPiece))
		if err != nil {
			panic(err) // the options are constant
		}
	}
	if to, err = d.zstd.DecodeAll(frame, to); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrMalformed, err)
	}
	return to, nil
}

// readWindows lays windows end to end, in buf if there is room.
func readWindows(buf []byte, base io.ReaderAt, windows []window) ([]byte, error) {
	total := 0
	for _, w := range windows {
		total += w.size
	}
	buf = slices.Grow(buf[:0], total)
	for _, w := range windows {
		part := buf[len(buf) : len(buf)+w.size]
		if n, err := base.ReadAt(part, w.offset); n < w.size {
			return buf, fmt.Errorf("reading the base: %w", err)
		}
		buf = buf[:len(buf)+w.size]
	}
	return buf, nil
}

// follow carries out the steps of a body.
func follow(piece, body, old []byte) (copied int, err error) {
	return eachRun(len(piece), body, old, func(run []byte) { piece = piece[copy(piece, run):] })
}

// eachRun calls emit with the bytes that the steps of a body make, in order. They must come to left.
func eachRun(left int, body, old []byte, emit func([]byte)) (copied int, err error) {
	literals := reader{rest: body}
	steps := reader{rest: literals.bytes(literals.number(int64(len(body))))}
	for end := int64(0); len(steps.rest) > 0; {
		own := literals.bytes(steps.number(int64(left)))
		size := steps.number(int64(left - len(own)))
		from := end + unzigzag(steps.number(2*int64(len(old))))
		if end = from + size; size < leastCopy || from < 0 || end > int64(len(old)) {
			return 0, ErrMalformed
		}
		emit(own)
		emit(old[from:end])
		left, copied = left-len(own)-int(size), copied+int(size)
	}
	if steps.failed || literals.failed || len(literals.rest) != left {
		return 0, ErrMalformed
	}
	emit(literals.rest)
	return copied, nil
}

// appendBody is the inverse of follow.
func appendBody(body, piece []byte, steps []step) []byte {
	var coded []byte
	end := 0
	for _, s := range steps {
		coded = binary.AppendUvarint(coded, uint64(s.literals))
		coded = binary.AppendUvarint(coded, uint64(s.size))
		coded = binary.AppendVarint(coded, int64(s.from-end))
		end = s.from + s.size
	}
	body = append(binary.AppendUvarint(body, uint64(len(coded))), coded...)
	for _, s := range steps {
		body, piece = append(body, piece[:s.literals]...), piece[s.literals+s.size:]
	}
	return append(body, piece...)
}

func appendWindows(recipe []byte, windows []window) []byte {
	recipe = append(recipe, byte(len(windows)))
	for _, w := range windows {
		recipe = binary.AppendUvarint(binary.AppendUvarint(recipe, uint64(w.offset)), uint64(w.size))
	}
	return recipe
}

func unzigzag(n int64) int64 { return n>>1 ^ -(n & 1) }

// A reader takes fields from the front of some bytes. After a failure it gives only zeros.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) number(limit int64) int64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > uint64(limit) || n > 1 && r.rest[n-1] == 0 {
		*r = reader{failed: true}
		return 0
	}
	r.rest = r.rest[n:]
	return int64(v)
}

func (r *reader) bytes(n int64) (b []byte) {
	if n > int64(len(r.rest)) {
		*r = reader{failed: true}
		return nil
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}
