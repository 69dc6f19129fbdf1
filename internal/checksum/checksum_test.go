package checksum

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"mete/internal/dataset"
)

func TestResumesNearTheRepairedPiece(t *testing.T) {
	for algorithm, sum := range map[string]func([]byte) string{
		dataset.SHA256: func(b []byte) string { return fmt.Sprintf("%x", sha256.Sum256(b)) },
		dataset.MD5:    func(b []byte) string { return fmt.Sprintf("%x", md5.Sum(b)) },
	} {
		data := make([]byte, 2995)
		rand.NewChaCha8([32]byte{}).Read(data)
		files := []dataset.File{{Name: "before", Size: 70}, {Name: "f", Size: int64(len(data)), Checksum: dataset.Checksum{Algorithm: algorithm}}}
		layout, err := dataset.NewLayout(files, 10, 3)
		if err != nil {
			t.Fatal(err)
		}
		first, end := layout.FilePieces(1)
		sums, reads := New(layout), 0
		feed := func(from, to int) string {
			got, err := sums.Feed(1, from, to, make([]byte, 30), func(piece int, buf []byte) error {
				reads++
				copy(buf, data[layout.Piece(piece).Offset:])
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			return got
		}
		if feed(first, first+40) != "" || feed(first+40, end) != sum(data) {
			t.Fatalf("%s: wrong sum of a file fed in two parts", algorithm)
		}
		for _, piece := range []int{end - 1, first + 50, first + 2*markEvery, first} {
			data[layout.Piece(piece).Offset] ^= 1
			reads = 0
			if got := feed(piece, end); got != sum(data) || reads >= end-piece+markEvery {
				t.Errorf("%s: after repairing piece %d, sum %s in %d reads; want %s in about %d", algorithm, piece, got, reads, sum(data), end-piece)
			}
		}
	}
}
