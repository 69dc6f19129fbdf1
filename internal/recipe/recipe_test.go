package recipe

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

const pieceSize = 100_000

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func letters(seed byte, size int) []byte {
	data := noise(seed, size)
	for i := range data {
		data[i] = "ACGT"[data[i]&3]
	}
	return data
}

// variants is a table whose lines are much alike, with every so many changed in length.
func variants(lines, changeEvery int) []byte {
	var text bytes.Buffer
	random := rand.New(rand.NewPCG(1, 1))
	for line := range lines {
		depth := random.IntN(90)
		if changeEvery > 0 && line%changeEvery == 0 {
			depth += 1000
		}
		fmt.Fprintf(&text, "chr1\t%d\trs%d\tA\tG\t50\tPASS\tDP=%d\tGT\t0|0\t0|0\t0|1\t0|0\n", 300*line, random.IntN(1e8), depth)
	}
	return text.Bytes()
}

// A testBase counts what is read of it.
type testBase struct {
	*bytes.Reader
	index        *Index
	shifts       Shifts
	reads, bytes atomic.Int64
}

func (b *testBase) Places(int64, int) []int64 { return nil }

func (b *testBase) Shifts() *Shifts { return &b.shifts }

func newBase(data []byte) *testBase { return &testBase{Reader: bytes.NewReader(data)} }

func (b *testBase) ReadAt(p []byte, offset int64) (int, error) {
	b.reads.Add(1)
	b.bytes.Add(int64(len(p)))
	return b.Reader.ReadAt(p, offset)
}

func (b *testBase) Index() *Index {
	if b.index == nil {
		b.index = NewIndex(context.Background(), b, b.Size(), pieceSize/8)
	}
	return b.index
}

// cost sends a file piece by piece, checks what arrives, and returns the bytes that it took.
func cost(t *testing.T, file []byte, base *testBase, size int) (moved int) {
	t.Helper()
	var e Encoder
	var d Decoder
	offset := 0
	for piece := range slices.Chunk(file, size) {
		recipe := e.Encode(piece, int64(offset), base)
		if recipe == nil {
			recipe = e.Compress(piece)
		}
		got := make([]byte, len(piece))
		if recipe == nil {
			recipe = piece
		} else if _, err := d.Decode(got, recipe, base); err != nil || !bytes.Equal(got, piece) {
			t.Fatalf("the piece at %d did not come back: %v", offset, err)
		}
		moved, offset = moved+len(recipe), offset+len(piece)
	}
	return moved
}

func TestAChangeCostsAboutItsSize(t *testing.T) {
	old, fresh, text := noise(1, 3e6), noise(2, 700_000), letters(3, 3e6)
	const perPiece = 30 * 40
	for name, c := range map[string]struct {
		old, file []byte
		most      int
	}{
		"none":         {old, old, perPiece},
		"rewritten":    {old, slices.Concat(old[:1e6+7], fresh[:5000], old[1e6+5007:]), 5000 + perPiece},
		"inserted":     {old, slices.Concat(old[:50_001], fresh, old[50_001:]), len(fresh) + 2*perPiece},
		"deleted":      {old, slices.Concat(old[:150_001], old[1e6:]), perPiece},
		"appended":     {old, slices.Concat(old, fresh[:12_345]), 12_345 + perPiece},
		"reordered":    {old, slices.Concat(old[2_040_000:], old[1_030_000:2_040_000], old[:1_030_000]), perPiece},
		"four letters": {text, slices.Concat(text[:777], letters(4, 300_000), text[777:]), 300_000/3 + perPiece},
		"table":        {variants(50_000, 0), variants(50_000, 100), 500*16 + perPiece},
		"zeros":        {make([]byte, 1e6), make([]byte, 2e6), 2 * perPiece},
		"unrelated":    {old, fresh, len(fresh)},
		"no base":      {nil, text, len(text) / 3},
	} {
		if moved := cost(t, c.file, newBase(c.old), pieceSize); moved > c.most {
			t.Errorf("%s: %d bytes moved, and %d should do", name, moved, c.most)
		}
	}
}

func TestRandomEditsComeBack(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		old := [][]byte{noise(1, 300_000), letters(1, 300_000), variants(5000, 0)}[seed%3]
		var file []byte
		for range 1 + random.IntN(30) {
			from := random.IntN(len(old))
			file = slices.Concat(file, old[from:min(from+random.IntN(30_000), len(old))], noise(byte(from), random.IntN(100)))
		}
		cost(t, file, newBase(old), 500+random.IntN(1<<(9+random.IntN(9))))
	}
}

func TestTheIndexIsASampleAndIsMadeOnlyForWhatHasMoved(t *testing.T) {
	old := noise(1, 3e6)
	base := newBase(old)
	if cost(t, old, base, pieceSize); base.index != nil {
		t.Error("an unchanged file was indexed")
	}
	base = newBase(old)
	if base.Index(); base.bytes.Load() > int64(len(old)/10) {
		t.Errorf("the index read %d bytes of %d", base.bytes.Load(), len(old))
	}
}

func TestCompressible(t *testing.T) {
	for size := 256; size < 1e6; size += size / 7 {
		if size > 1000 && Compressible(noise(byte(size), size)) || !Compressible(letters(1, size)) {
			t.Errorf("a wrong guess at %d bytes", size)
		}
	}
}

// craft writes a recipe that says anything.
func craft(windows []window, body []byte) []byte {
	return slices.Clone(new(Encoder).pack(windows, body, 1<<40))
}

func copies(size int, steps ...step) []byte { return appendBody(nil, make([]byte, size), steps) }

func hostile(size int) map[string][]byte {
	whole := copies(size, step{size: size})
	return map[string][]byte{
		"empty":               {},
		"bomb":                craft(nil, make([]byte, 8<<20)),
		"bomb in a body":      craft([]window{{0, size}}, make([]byte, 8<<20)),
		"bomb of frames":      slices.Concat([]byte{0}, bytes.Repeat(craft(nil, make([]byte, size))[1:], 20)),
		"short":               craft(nil, make([]byte, size-1)),
		"past the base":       craft([]window{{1 << 40, size}}, whole),
		"negative window":     craft([]window{{-1, size}}, whole),
		"past its window":     craft([]window{{0, size - 1}}, whole),
		"before its window":   craft([]window{{9, size}}, copies(size, step{from: -1, size: size})),
		"past the piece":      craft([]window{{0, 2 * size}}, copies(size+1, step{size: size + 1})),
		"all over the base":   craft(slices.Repeat([]window{{0, 100}}, 100), whole),
		"all of the base":     craft([]window{{0, reach(size) + 1}}, whole),
		"a byte at a time":    craft([]window{{0, size}}, copies(size, step{size: 1}, step{size: size - 1})),
		"literals it has not": craft([]window{{0, size}}, binary.AppendUvarint([]byte{3, 100, 100}, 0)),
		"longer than raw":     craft(nil, noise(1, size)),
	}
}

func TestHostileRecipesFailAtBoundedCost(t *testing.T) {
	old, piece := noise(1, 3e6), make([]byte, pieceSize)
	for name, recipe := range hostile(pieceSize) {
		base := newBase(old)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := new(Decoder).Decode(piece, recipe, base)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > 2<<20 || base.reads.Load() > 1 {
			t.Errorf("%s: error %v, %d bytes of memory, %d reads", name, err, used, base.reads.Load())
		}
	}
}

// FuzzDecode wraps half of its inputs in zstd, since a fuzzer would seldom get past that.
func FuzzDecode(f *testing.F) {
	const size = 2000
	old := slices.Concat(letters(1, 20_000), noise(1, 20_000))
	for _, recipe := range hostile(size) {
		f.Add(recipe, []byte{})
	}
	var e Encoder
	piece := slices.Concat(old[100:1100], []byte("new"), old[1500:2497])
	f.Add(slices.Clone(e.Encode(piece, 0, newBase(old))), []byte{})
	f.Add(slices.Clone(e.Compress(piece)), []byte{})
	f.Add(appendWindows(nil, []window{{5, 900}, {30_000, 3000}}), copies(size, step{7, 800, 500}, step{0, 3, 1000}))

	var d Decoder
	f.Fuzz(func(t *testing.T, recipe, body []byte) {
		if len(body) > 0 {
			recipe = slices.Concat(recipe, e.pack(nil, body, 1<<40)[1:])
		}
		base := newBase(old)
		zeros, ones := make([]byte, size+1), bytes.Repeat([]byte{1}, size+1)
		_, err := d.Decode(zeros[:size], recipe, base)
		if base.reads.Load() > maxWindows || base.bytes.Load() > int64(reach(size)) || zeros[size] != 0 {
			t.Fatalf("%d reads of %d bytes in all, and %d after the piece", base.reads.Load(), base.bytes.Load(), zeros[size])
		}
		if _, again := d.Decode(ones[:size], recipe, base); (err == nil) != (again == nil) || err == nil && !bytes.Equal(zeros[:size], ones[:size]) {
			t.Fatal("the result depends on what the buffers held")
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(letters(1, 3000), slices.Concat(letters(2, 100), letters(1, 2000)))
	f.Fuzz(func(t *testing.T, old, file []byte) { cost(t, file, newBase(old), 700) })
}

func BenchmarkEncode(b *testing.B) {
	old := noise(1, 30e6)
	for name, piece := range map[string][]byte{
		"moved":     old[5e6 : 5e6+620_000],
		"edited":    slices.Concat(old[5e6:5e6+300_000], old[9e6:9e6+320_000]),
		"unrelated": noise(2, 620_000),
	} {
		b.Run(name, func(b *testing.B) {
			base, e := newBase(old), new(Encoder)
			base.Index()
			b.SetBytes(int64(len(piece)))
			for b.Loop() {
				e.Encode(piece, 1e6, base)
			}
		})
	}
}

func TestAPieceIsFoundWhereItsNeighboursWereWithOneRead(t *testing.T) {
	old := noise(1, 40*pieceSize)
	file, base := slices.Concat(old[:pieceSize/2], noise(2, 3*pieceSize+77), old[pieceSize/2:]), newBase(old)
	var e Encoder
	encode := func(piece int) []byte {
		return e.Encode(file[piece*pieceSize:][:pieceSize], int64(piece*pieceSize), base)
	}
	encode(5)
	encode(30)
	base.index = &Index{}
	if reads := base.reads.Load(); len(encode(20)) > 100 || encode(20) == nil || base.reads.Load()-reads != 2 {
		t.Errorf("two searches took %d reads", base.reads.Load()-reads)
	}
}
