package digest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lukechampine.com/blake3"
)

func TestPartsJoinToTheFilesBLAKE3HoweverItIsCut(t *testing.T) {
	t.Parallel()
	data := make([]byte, 300_000)
	rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{0, 1, 20, 21, 32, 1023, 1024, 1025, 2048, 3072, 16384, 16385, 65536, 100_000, 262_144, 300_000} {
		for _, piece := range []int{20, 512, 1000, 1024, 2048, 3072, 10_000, 65536, 120_000, 300_000} {
			var parts []Part
			for at := 0; at < size; at += piece {
				parts = append(parts, PartOf(int64(size), int64(at), data[at:min(at+piece, size)]))
			}
			if got, want := Join(int64(size), slices.Values(parts)), Sum(blake3.Sum256(data[:size])); got != want {
				t.Errorf("%d bytes in pieces of %d give %v, want %v", size, piece, got, want)
			}
		}
	}
}

func BenchmarkPartOf(b *testing.B) {
	data := make([]byte, 960_000)
	b.SetBytes(int64(len(data)))
	for n := int64(0); b.Loop(); n++ {
		PartOf(1<<60, n*int64(len(data)), data)
	}
}
