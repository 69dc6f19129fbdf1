package dataset

import (
	"math/rand/v2"
	"testing"
)

// The naive twin looks at each byte.
func TestABilledChunkCountsOnceAllItsPiecesHaveCome(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		chunk := 1 + random.IntN(8)
		files := make([]File, 1+random.IntN(6))
		for n := range files {
			files[n] = File{Name: string(rune('a' + n)), Size: random.Int64N(1 << random.IntN(8))}
		}
		l, err := NewLayoutOfParts(files, chunk, chunk+random.IntN(30), 99, func(int) PackClass { return Alone + 1 })
		if err != nil {
			t.Fatal(err)
		}
		lacking, told, have := map[int64]int{}, map[int64]bool{}, map[int]bool{}
		count := func(piece, by int) {
			for e := range l.ChunksOf(piece) {
				if c := l.Chunk(e.FirstChunk); c.File != e.File || c.Offset != e.Offset || c.Size != e.Size || l.Piece(piece).Size > l.PieceSize() {
					t.Fatalf("%+v is located at %+v", e, c)
				}
				for at := range int64(e.Size) {
					lacking[CountChunks(files[:e.File], chunk)+(e.Offset+at)/int64(chunk)] += by
				}
			}
		}
		for piece := range l.Pieces() {
			count(piece, 1)
		}
		for _, piece := range random.Perm(l.Pieces()) {
			have[piece] = true
			count(piece, -1)
			for _, r := range l.BilledRanges([]int{piece}, func(other int) bool { return have[other] }) {
				for c := r[0]; c < r[1]; c++ {
					told[c] = true
				}
			}
			for c := range l.BilledBefore(len(files)) {
				if told[c] != (lacking[c] == 0) {
					t.Fatalf("chunk %d lacks %d bytes, and is counted: %t", c, lacking[c], told[c])
				}
			}
		}
		if int64(len(told)) != CountChunks(files, chunk) {
			t.Fatalf("%d chunks of %d were counted", len(told), CountChunks(files, chunk))
		}
	}
}

func TestABilledChunkEndsWhereTheFilesDoesThoughAPartBeginsWithinIt(t *testing.T) {
	t.Parallel()
	l, err := NewLayoutOfParts([]File{{Name: "a", Size: 100}}, 10, 25, 99, func(int) PackClass { return Alone })
	if err != nil {
		t.Fatal(err)
	}
	for e := range l.Extents(1) { // bytes 25 to 50 of the file
		for at, want := range map[int]int{0: 5, 4: 5, 5: 15, 14: 15, 15: 25} {
			if end := l.BilledEnd(e, at); end != want {
				t.Errorf("the billed chunk of byte %d of the part ends at %d, want %d", at, end, want)
			}
		}
	}
}
