package checksum

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"math/rand/v2"
	"strings"
	"testing"

	"mete/internal/dataset"
)

var twins = map[string]func() hash.Hash{
	dataset.SHA256: sha256.New, dataset.MD5: md5.New, dataset.VaultMD5: md5.New, dataset.SHA1: sha1.New,
	dataset.CRC32:     func() hash.Hash { return crc32.NewIEEE() },
	dataset.CRC32C:    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	dataset.CRC64NVME: func() hash.Hash { return crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)) },
}

// naive computes a checksum in one go, with the standard library alone.
func naive(algorithm string, parts []int, data []byte) string {
	sum := func(data []byte) []byte {
		h := twins[algorithm]()
		h.Write(data)
		return h.Sum(nil)
	}
	if parts == nil {
		return hex.EncodeToString(sum(data))
	}
	var sums []byte
	for n := 0; len(data) > 0; n++ {
		size := min(parts[min(n, len(parts)-1)], len(data))
		sums, data = append(sums, sum(data[:size])...), data[size:]
	}
	return hex.EncodeToString(sum(sums))
}

func TestCheckValues(t *testing.T) {
	for algorithm, sum := range map[string]string{
		dataset.CRC32: "cbf43926", dataset.CRC32C: "e3069283", dataset.CRC64NVME: "ae8b14860a799888",
		dataset.SHA256AndMD5: "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225" + "25f9e794323b453885f5181f1b624d0b",
	} {
		for data, want := range map[string]bool{"123456789": true, "123456788": false} {
			if got, _ := Matches(dataset.NewChecksum(algorithm, sum), strings.NewReader(data)); got != want {
				t.Errorf("%s of %s matches: %t", algorithm, data, got)
			}
		}
	}
}

func TestFilesAgreeWithANaiveSumThroughRepairs(t *testing.T) {
	// Pieces have 30 bytes. Parts end inside them, with them, and with the file.
	cuts := map[string][]int{"": nil, "1000": {1000}, "600": {600}, "599": {599}, "7,1500,11,700": {7, 1500, 11, 700}, "2995": {2995}}
	for algorithm := range twins {
		for parts, sizes := range cuts {
			data := make([]byte, 2995)
			rand.NewChaCha8([32]byte{}).Read(data)
			kind := dataset.NewChecksum(algorithm, naive(algorithm, sizes, data)).WithParts(parts)
			if ok, _ := Matches(kind, bytes.NewReader(data)); !ok {
				t.Errorf("%+v does not match", kind)
			}
			layout, err := dataset.NewLayout([]dataset.File{{Name: "before", Size: 70}, {Name: "f", Size: int64(len(data)), Checksum: kind}}, 10, 3)
			if err != nil {
				t.Fatal(err)
			}
			first, end := layout.FilePieces(1)
			sums, reads := New(layout), 0
			bytesOf := func(piece int) []byte { return data[layout.Piece(piece).Offset:][:layout.Piece(piece).Size] }
			feed := func(from, to int) string {
				got, err := sums.Feed(1, from, to, func(piece int) ([]byte, error) {
					reads++
					return bytesOf(piece), nil
				})
				if err != nil {
					t.Fatal(err)
				}
				return got
			}
			for piece := first + 1; piece < end; piece++ {
				sums.Note(piece, bytesOf(piece))
			}
			if feed(first, first+40) != "" || feed(first+40, end) != kind.Sum() {
				t.Fatalf("%+v: wrong sum of a file fed in two goes", kind)
			}
			if strings.HasPrefix(algorithm, "crc") && reads > 6 {
				t.Errorf("%+v: %d pieces were read back", kind, reads)
			}
			for _, piece := range []int{end - 1, first + 50, first + 2*markEvery, first + 2*markEvery, first + 70, first} {
				bytesOf(piece)[0] ^= 1
				sums.Note(piece, bytesOf(piece))
				reads = 0
				if got, want := feed(piece, end), naive(algorithm, sizes, data); got != want || reads >= end-piece+markEvery {
					t.Errorf("%+v: after repairing piece %d, sum %s in %d reads; want %s in about %d", kind, piece, got, reads, want, end-piece)
				}
			}
		}
	}
}
