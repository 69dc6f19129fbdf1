package dataset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
)

func oneClass(int) PackClass { return 1 }

// randomTree has mostly small files, some empty ones, and some of several pieces.
func randomTree(r *rand.Rand, n int) []File {
	files := make([]File, n)
	for i := range files {
		files[i] = File{Name: fmt.Sprintf("%06d-%x", i, r.Uint32()), Size: r.Int64N(25)}
		if r.IntN(50) == 0 {
			files[i].Size = r.Int64N(2000)
		}
	}
	return files
}

func TestPiecesCoverEachByteAndChunkOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		files := randomTree(r, r.IntN(200))
		class := func(file int) PackClass { return PackClass(file / 30 % 3) }
		l, err := NewPackedLayout(files, 10, 1+r.IntN(30), r.IntN(40), class)
		if err != nil {
			t.Fatal(err)
		}
		covered, chunk := make([]int64, len(files)), int64(0)
		for piece := range l.Pieces() {
			p, at := l.Piece(piece), 0
			extents := slices.Collect(l.Extents(piece))
			if p.Pack != (len(extents) > 1) || p.FirstChunk != chunk || p.Chunks > l.PieceChunks || p.File != extents[0].File {
				t.Fatalf("seed %d: piece %d is %+v, with the extents %+v", seed, piece, p, extents)
			}
			for _, e := range extents {
				first, end := l.FilePieces(e.File)
				if piece < first || piece >= end || l.Packed(e.File) != p.Pack || p.Pack && (class(e.File) != class(p.File) || class(e.File) == Alone) {
					t.Fatalf("seed %d: file %d does not belong in piece %d", seed, e.File, piece)
				}
			}
			for c := range l.ChunksOf(piece) {
				in, index := l.Locate(chunk)
				want := Piece{File: c.File, Offset: covered[c.File], Size: c.Size, FirstChunk: c.FirstChunk, Chunks: c.Chunks}
				if l.Chunk(chunk) != want || c.Offset != want.Offset || c.At != at || l.ChunkOffset(chunk) != at || in != piece || int64(index) != chunk-p.FirstChunk ||
					!slices.Equal(slices.Collect(l.ExtentsIn(piece, at, at+c.Size)), []Extent{c}) {
					t.Fatalf("seed %d: chunk %d is %+v, at %d of piece %d", seed, chunk, c, at, piece)
				}
				covered[c.File] += int64(c.Size)
				at, chunk = at+c.Size, chunk+1
			}
			if at != p.Size || chunk != p.FirstChunk+int64(p.Chunks) {
				t.Fatalf("seed %d: the chunks of %+v end at byte %d and chunk %d", seed, p, at, chunk)
			}
		}
		for i, f := range files {
			if covered[i] != f.Size {
				t.Fatalf("seed %d: pieces cover %d of the %d bytes of file %d", seed, covered[i], f.Size, i)
			}
		}
	}
}

func TestPacksMatchRecursiveSplitting(t *testing.T) {
	t.Parallel()
	const most = 12
	var split func(run []File) []string
	split = func(run []File) []string {
		if CountChunks(run, 10) <= most {
			return []string{run[0].Name}
		}
		best := 1
		for i := 2; i < len(run); i++ {
			if xxh3.HashString(run[i].Name) > xxh3.HashString(run[best].Name) {
				best = i
			}
		}
		return append(split(run[:best]), split(run[best:])...)
	}
	files := slices.DeleteFunc(randomTree(rand.New(rand.NewPCG(1, 0)), 2000), func(f File) bool { return f.Size == 0 || f.Size > 10*most })
	l, _ := NewPackedLayout(files, 10, most, most, oneClass)
	var starts []string
	for piece := range l.Pieces() {
		starts = append(starts, files[l.Piece(piece).File].Name)
	}
	if want := split(files); !slices.Equal(starts, want) {
		t.Errorf("pieces start at %v, want %v", starts, want)
	}
}

func TestOneChangeMakesFewNewPacks(t *testing.T) {
	t.Parallel()
	packs := func(files []File) map[string]bool {
		l, _ := NewPackedLayout(files, 10, 48, 48, oneClass)
		all := map[string]bool{}
		for piece := range l.Pieces() {
			var key []byte
			for e := range l.Extents(piece) {
				key = fmt.Append(key, files[e.File].Name, e.Offset, e.Size)
			}
			all[string(key)] = true
		}
		return all
	}
	r := rand.New(rand.NewPCG(2, 0))
	files := randomTree(r, 500)
	before, fresh := packs(files), 0
	const trials = 300
	for trial := range trials {
		changed, at := slices.Clone(files), r.IntN(len(files))
		switch trial % 3 {
		case 0:
			changed[at].Size += 15
		case 1:
			changed = slices.Delete(changed, at, at+1)
		case 2:
			changed = slices.Insert(changed, at, File{Name: fmt.Sprint(trial), Size: 15})
		}
		for pack := range packs(changed) {
			if !before[pack] {
				fresh++
			}
		}
	}
	if mean := float64(fresh) / trials; mean > 1.3 {
		t.Errorf("a change makes %.2f new packs on average", mean)
	}
}
