package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/dataset"
)

func random(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// naiveRoot spells the format out, splitting from the top as RFC 6962 does.
func naiveRoot(first int64, chunks [][]byte) dataset.Hash {
	if len(chunks) == 1 {
		head := binary.BigEndian.AppendUint64([]byte{0}, uint64(first))
		head = binary.BigEndian.AppendUint32(head, uint32(len(chunks[0])))
		return sha256.Sum256(append(head, chunks[0]...))
	}
	split := 1
	for 2*split < len(chunks) {
		split *= 2
	}
	left, right := naiveRoot(first, chunks[:split]), naiveRoot(first+int64(split), chunks[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func TestRootsMatchTheNaiveTwin(t *testing.T) {
	const first, chunkSize = 1 << 40, 3
	for size := 1; size < 400; size++ {
		data := random(size)
		want := naiveRoot(first, slices.Collect(slices.Chunk(data, chunkSize)))
		if Root(first, chunkSize, data) != want || RootOf(Leaves(first, chunkSize, data)) != want {
			t.Fatalf("wrong root of %d bytes", size)
		}
	}
}

func TestAProofShowsOneLeafAtOnePlace(t *testing.T) {
	for count := 1; count <= 35; count++ {
		leaves := Leaves(0, 1, random(count))
		root := RootOf(leaves)
		for index, leaf := range leaves {
			proof := Prove(leaves, index)
			for at := -1; at <= count; at++ {
				if got := Verify(root, leaf, at, count, proof); got != (at == index) {
					t.Fatalf("leaf %d of %d, verified at %d: %v", index, count, at, got)
				}
			}
			bad := [][]dataset.Hash{append(slices.Clone(proof), root)}
			for i := range proof {
				bent := slices.Clone(proof)
				bent[i][0] ^= 1
				bad = append(bad, bent, proof[:i])
			}
			for _, proof := range bad {
				if Verify(root, leaf, index, count, proof) {
					t.Fatalf("leaf %d of %d: a bent, short or long proof passed", index, count)
				}
			}
			if Verify(root, Leaf(int64(index), nil), index, count, proof) {
				t.Fatalf("leaf %d of %d: another leaf passed", index, count)
			}
		}
	}
}

// Otherwise an accuser could show an honest root "opening" to something that
// is not the chunk's hash.
func TestANodeCannotPassForALeaf(t *testing.T) {
	leaves := Leaves(0, 1, random(4))
	if Verify(RootOf(leaves), RootOf(leaves[:2]), 0, 4, []dataset.Hash{RootOf(leaves[2:])}) {
		t.Error("an inner node was accepted as leaf 0")
	}
}

func TestVerifySurvivesAbsurdShapes(t *testing.T) {
	var h dataset.Hash
	for _, shape := range [][2]int{{0, 0}, {0, -1}, {math.MinInt, 1}, {math.MaxInt - 1, math.MaxInt}} {
		if Verify(h, h, shape[0], shape[1], nil) {
			t.Errorf("accepted index %d of %d", shape[0], shape[1])
		}
	}
}

func TestRootDoesNotAllocate(t *testing.T) {
	data := random(100_000)
	if n := testing.AllocsPerRun(5, func() { Root(0, 1000, data) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkRoot(b *testing.B) {
	data := random(1_000_000)
	for _, chunkSize := range []int{500, 1000, 10_000, len(data)} {
		b.Run(fmt.Sprint(chunkSize), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				Root(0, chunkSize, data)
			}
		})
	}
}
