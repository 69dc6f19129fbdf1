package readback

import (
	"os"
	"slices"
	"testing"
	"time"

	"mete/internal/disk"
	"mete/internal/store"
)

// A patching is a file whose pieces are in place, but for one byte of one of them.
type patching struct {
	*copying
	look *Look
}

const patchedPiece, patchedByte, patchingSize = 5, 550_000, 100_000

func newPatching(t *testing.T, changed int) *patching {
	c := newCopying(t, patchingSize, true, LargeFile)
	c.truth[0][changed] ^= 1
	for piece := range c.layout.Pieces() {
		must(t, c.WriteRemnant(piece, 0, c.true(piece)))
	}
	c.truth[0][changed] ^= 1
	c.sync()
	p := &patching{c, c.Look(patchedPiece, true)}
	if p.look == nil || !p.look.counts {
		t.Skip("the kernel cannot watch this disk, or has no watch to spare")
	}
	return p
}

// patch stores every piece. With lost, the disk loses the one write.
func (p *patching) patch(lost bool) {
	for piece := range p.layout.Pieces() {
		data, offset, ranges := p.true(piece), p.layout.Piece(piece).Offset, []store.Range{}
		var spans []disk.Span
		if p.Writing(piece); piece == patchedPiece {
			for _, r := range store.DifferingBlocks(p.look.Bytes, data, offset) {
				if spans = append(spans, disk.Span{From: offset + int64(r.From), To: offset + int64(r.To)}); !lost {
					ranges = append(ranges, r)
				}
			}
		}
		if must(p.t, p.WriteRanges(store.Piece{Index: piece, Root: rootOf(data), Settled: true}, data, ranges)); piece == patchedPiece {
			p.Patched(p.look, data, rootOf(data), nil, spans)
		} else {
			p.InPlace(piece)
		}
	}
}

func TestAPatchedPieceIsReadOnce(t *testing.T) {
	const first = patchedPiece * patchingSize
	for name, c := range map[string]struct {
		changed     int
		meanwhile   func(*patching)
		lost, whole bool // whole says that all of the piece must be read back
		wrong       bool
	}{
		"nothing happens":                       {changed: patchedByte},
		"the write is lost":                     {changed: patchedByte, lost: true, wrong: true},
		"the write goes to a shared block":      {changed: first, whole: true},
		"the written block rots":                {changed: patchedByte, wrong: true, meanwhile: func(p *patching) { p.rot(0, patchedByte) }},
		"another program writes after the look": {changed: patchedByte, wrong: true, meanwhile: func(p *patching) { p.spoil(0, first+20_000) }},
		"a neighbour's write damages the edge":  {changed: patchedByte, wrong: true, meanwhile: func(p *patching) { p.rot(0, first) }},
		"another block rots while the pass rests": {changed: patchedByte, wrong: true,
			meanwhile: func(p *patching) { p.rot(0, first+20_000); p.now.Add(int64(time.Second)) }},
		"the file is replaced": {changed: patchedByte, wrong: true, meanwhile: func(p *patching) {
			data, _ := os.ReadFile(p.Path(0))
			data[first+20_000] ^= 1
			must(p.t, os.WriteFile(p.Path(0)+"~", data, 0o644))
			must(p.t, os.Rename(p.Path(0)+"~", p.Path(0)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPatching(t, c.changed)
			if p.patch(c.lost); c.meanwhile != nil {
				c.meanwhile(p)
			}
			var again bool
			if !c.wrong {
				p.below.Store(new(func(_ int, offset int64, data []byte) {
					if middle := int64(first + 20_000); offset <= middle && middle < offset+int64(len(data)) {
						again = true
					}
				}))
			}
			if wrong := p.repair(); slices.Equal(wrong, []int{patchedPiece}) != c.wrong || !c.wrong && (wrong != nil || again != c.whole) {
				t.Errorf("the pieces %v were found wrong; the unwritten blocks were read again: %t", wrong, again)
			} else if p.Look(patchedPiece, true) != nil {
				t.Error("a piece that has been written still has a look")
			}
		})
	}
}
