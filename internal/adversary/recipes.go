package adversary

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"mete/internal/wire"
)

// recipeAttacks are on what lies between the links and the core, which the simulator does not have.
// So they are not among those that Names lists and Mixed draws. Package recipe has the format.
var recipeAttacks = []attack{
	{"bomb", "answers with recipes that inflate without end", bomb},
	{"stray", "answers with recipes that point outside last night's copy, or all over it", stray},
	{"pad", "answers with true recipes that are padded to the size of the piece", pad},
	{"redo", "takes every piece, and has each recipe sent again", redo},
}

var squeezer = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	return e
})

// craft writes a recipe. windows has an offset and a length for each.
func craft(body []byte, windows ...int) []byte {
	recipe := []byte{byte(len(windows) / 2)}
	for _, n := range windows {
		recipe = binary.AppendUvarint(recipe, uint64(n))
	}
	return squeezer().EncodeAll(body, recipe)
}

// copying is the body that takes so many bytes from the start of the windows, and then the literals.
func copying(size int, literals []byte) []byte {
	step := append(binary.AppendUvarint([]byte{0}, uint64(size)), 0)
	return slices.Concat([]byte{byte(len(step))}, step, literals)
}

// cook has a liar offer everything, and answer with as many recipes as a peer will try. Then
// it sends the truth, so that it is asked again.
func (l *liar) cook(recipe func(piece int) []byte) {
	tries := perLink[map[int]int](&l.swarm)
	answer := func(c *Link, piece int) {
		if *tries(c) == nil {
			*tries(c) = map[int]int{}
		}
		if (*tries(c))[piece]++; (*tries(c))[piece] > 2 {
			c.sendPiece(piece, l.truth(piece))
		} else {
			c.send(&wire.Recipe{Index: piece, Check: wire.CheckOf(l.trueRoot(piece)), Data: recipe(piece)})
		}
	}
	on(&l.swarm, func(c *Link, m *wire.Want) {
		for _, piece := range m.Pieces {
			answer(c, piece)
		}
	})
	on(&l.swarm, func(c *Link, m *wire.Redo) { answer(c, m.Piece) })
	l.misserve(func(c *Link, piece int) { c.sendPiece(piece, l.truth(piece)) })
}

func bomb(l *liar) {
	frame := craft(make([]byte, 4<<20))[1:]
	l.cook(func(piece int) []byte {
		head := [][]byte{{0}, {1, 0, 100}}[piece%2]
		return append(head, slices.Repeat(frame, max((len(l.truth(piece))-8)/len(frame), 1))...)
	})
}

func stray(l *liar) {
	l.cook(func(piece int) []byte {
		at := l.job.Layout.Piece(piece)
		fileSize := int(l.job.Files.Size(at.File))
		var windows []int
		for range []int{3, 3, 200}[piece%3] { // three is the most that are read
			windows = append(windows, l.rand.IntN(fileSize), at.Size)
		}
		if piece%3 == 0 {
			windows[0] = fileSize << l.rand.IntN(30)
		}
		return craft(copying(at.Size, nil), windows...)
	})
}

// pad supposes that last night's copy has each piece where tonight's does. zstd skips the padding.
func pad(l *liar) {
	l.cook(func(piece int) []byte {
		at := l.job.Layout.Piece(piece)
		recipe := craft(copying(at.Size, nil), int(at.Offset), at.Size)
		padding := max(at.Size-len(recipe)-9, 0)
		recipe = binary.LittleEndian.AppendUint32(append(recipe, 0x50, 0x2a, 0x4d, 0x18), uint32(padding))
		return append(recipe, make([]byte, padding)...)
	})
}

func redo(l *liar) {
	on(&l.swarm, func(c *Link, m *wire.Recipe) { c.send(&wire.Redo{Piece: m.Index, Check: m.Check}) })
	leech(l)
}
