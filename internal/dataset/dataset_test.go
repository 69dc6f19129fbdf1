package dataset

import (
	"math"
	"math/rand/v2"
	"testing"
)

// naive walks the files a chunk at a time.
func naive(files []File, chunkSize, pieceChunks int) (pieces, chunks []Piece) {
	for i, f := range files {
		for offset := int64(0); offset < f.Size; offset += int64(chunkSize) {
			chunk := Piece{File: i, Offset: offset, Size: min(chunkSize, int(f.Size-offset)), FirstChunk: int64(len(chunks)), Chunks: 1}
			chunks = append(chunks, chunk)
			if last := len(pieces) - 1; offset > 0 && pieces[last].Chunks < pieceChunks {
				pieces[last].Size += chunk.Size
				pieces[last].Chunks++
			} else {
				pieces = append(pieces, chunk)
			}
		}
	}
	return pieces, chunks
}

func TestLayoutMatchesTheNaiveTwin(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		files, bytes := make([]File, rng.IntN(6)), int64(0)
		for i := range files {
			files[i].Size = max(0, rng.Int64N(60)-15) // often empty
			bytes += files[i].Size
		}
		chunkSize, pieceChunks := 1+rng.IntN(5), 1+rng.IntN(4)
		l, err := NewLayout(files, chunkSize, pieceChunks)
		if err != nil {
			t.Fatal(err)
		}
		pieces, chunks := naive(files, chunkSize, pieceChunks)
		if l.Pieces() != len(pieces) || l.Chunks() != int64(len(chunks)) || l.Bytes() != bytes || CountChunks(files, chunkSize) != l.Chunks() {
			t.Fatalf("%+v: want %d pieces, %d chunks and %d bytes", l, len(pieces), len(chunks), bytes)
		}
		for p, want := range pieces {
			if got := l.Piece(p); got != want {
				t.Fatalf("%+v: piece %d is %+v, want %+v", l, p, got, want)
			}
			for i := range want.Chunks {
				chunk := want.FirstChunk + int64(i)
				if piece, index := l.Locate(chunk); piece != p || index != i || l.Chunk(chunk) != chunks[chunk] {
					t.Fatalf("%+v: chunk %d is %+v, number %d of piece %d", l, chunk, l.Chunk(chunk), index, piece)
				}
			}
		}
		next := 0
		for file := range files {
			start := next
			for next < len(pieces) && pieces[next].File == file {
				next++
			}
			if first, end := l.FilePieces(file); first != start || end != next {
				t.Fatalf("%+v: file %d has pieces %d to %d, want %d to %d", l, file, first, end, start, next)
			}
		}
	}
}

func TestATerabyte(t *testing.T) {
	l, err := NewLayout([]File{{Size: 1e12 + 1}}, 100, 10_000)
	if err != nil {
		t.Fatal(err)
	}
	want := Piece{Offset: 1e12, Size: 1, FirstChunk: 1e10, Chunks: 1}
	if l.Piece(l.Pieces()-1) != want || l.Chunk(l.Chunks()-1) != want {
		t.Errorf("the last piece is %+v and the last chunk %+v, want %+v", l.Piece(l.Pieces()-1), l.Chunk(l.Chunks()-1), want)
	}
}

func TestLayoutsOutOfBoundsAreRefused(t *testing.T) {
	for name, tc := range map[string]struct {
		files                  []File
		chunkSize, pieceChunks int
	}{
		"no chunk size":          {nil, 0, 1},
		"no chunks in a piece":   {nil, 1, 0},
		"a piece too large":      {nil, MaxPieceSize/2 + 1, 2},
		"a piece that overflows": {nil, math.MaxInt, math.MaxInt},
		"a negative size":        {[]File{{Size: -1}}, 1, 1},
		"the largest size":       {[]File{{Size: math.MaxInt64}}, MaxPieceSize, 1},
		"too many pieces in all": {[]File{{Size: MaxPieces / 2}, {Size: MaxPieces/2 + 1}}, 1, 1},
	} {
		if _, err := NewLayout(tc.files, tc.chunkSize, tc.pieceChunks); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestPiecesThatEndWithinAChunk(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		files := []File{{Size: rng.Int64N(60)}, {Size: rng.Int64N(60)}}
		chunkSize := 1 + rng.IntN(5)
		l, _ := Cut(files, chunkSize, chunkSize+rng.IntN(12))
		var bytes int64
		for chunk := range l.Chunks() {
			at := l.Chunk(chunk)
			if at.Size < 1 || int64(at.File)*files[0].Size+at.Offset != bytes {
				t.Fatalf("%+v: chunk %d is %+v, after %d bytes", l, chunk, at, bytes)
			}
			bytes += int64(at.Size)
		}
		if bytes != l.Bytes() {
			t.Fatalf("%+v: the chunks have %d bytes", l, bytes)
		}

		// The plain chunks of some pieces are those of which no byte is in any other.
		some := rng.Uint64()
		has := func(p int) bool { return some>>(p%64)&1 == 1 }
		got, lacking := map[int64]bool{}, map[int64]bool{}
		for p := range l.Pieces() {
			for chunk, end := l.Plain(p, has); has(p) && chunk < end; chunk++ {
				got[chunk] = true
			}
			for at, n := l.Piece(p), 0; !has(p) && n < at.Size; n++ {
				lacking[CountChunks(files[:at.File], chunkSize)+(at.Offset+int64(n))/int64(chunkSize)] = true
			}
		}
		for chunk, all := int64(0), CountChunks(files, chunkSize); chunk <= all; chunk++ {
			if got[chunk] != (chunk < all && !lacking[chunk]) {
				t.Fatalf("%+v with pieces %b: chunk %d is counted: %t", l, some, chunk, got[chunk])
			}
		}
	}
}
