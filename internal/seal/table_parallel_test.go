package seal

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/digest"
)

func TestFilesThatAreHashedInParallelGetTheHashesOfOnePass(t *testing.T) {
	t.Parallel()
	const pieceSize = batchBytes / 4
	data := make([]byte, 3*batchBytes+7)
	rand.NewChaCha8([32]byte{}).Read(data)
	h := newTableHasher(Format, pieceSize, 3, nil, func(t task) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data[:t.file.Size])), nil })
	var got, want [][]byte
	sums := map[int64]*digest.Sum{}
	for _, size := range []int64{3*batchBytes + 7, 1, 2 * batchBytes, batchBytes + 1, pieceSize} {
		var entries []byte
		for offset := int64(0); offset < size; offset += pieceSize {
			sum, _ := hashPiece(Format, size, offset, data[offset:min(offset+pieceSize, size)])
			entries = append(entries, sum[:]...)
		}
		got, want = append(got, make([]byte, len(entries))), append(want, entries)
		sums[size] = new(digest.Sum)
		h.add(task{0, &dataset.File{Size: size}, got[len(got)-1], sums[size]})
	}
	if err := h.files.Wait(); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("the tables differ, with the error %v", err)
	}
	for size, sum := range sums {
		if *sum != digest.SumOf(data[:size]) {
			t.Errorf("the digest of %d bytes is wrong", size)
		}
	}
}
