package recipe

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/digest"
)

// patched returns the part of the digest that a receiver works out from a recipe, and the bytes that its disk would then have.
func patched(recipe []byte, offset int64, old []byte) (part digest.Part, data []byte, ok bool) {
	blocks, ok := ParseBlocks(recipe, offset, len(old))
	if !ok {
		return nil, nil, false
	}
	sparse, data := noise(9, len(old)), slices.Clone(old)
	blocks.Apply(sparse)
	blocks.Apply(data)
	part, ok = digest.PartOf(1<<40, offset, old).Patch(offset, sparse, blocks.Changed, blocks.Proof)
	return part, data, ok
}

// Whatever a liar does to a recipe, the part that comes of it must be that of the bytes on the disk.
func TestChangedBlocksGiveThePartOfTheWholePieceOrNone(t *testing.T) {
	random, made := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		offset, old := random.Int64N(1<<random.IntN(36)), noise(1, 40_000+random.IntN(200_000))
		piece := slices.Clone(old)
		for range 1 + random.IntN(4) {
			piece[random.IntN(len(piece))]++
		}
		root, want := digest.Entry(1<<40, offset, piece)
		recipe := EncodeBlocks(piece, offset, old, root)
		if recipe == nil {
			continue
		}
		made++
		if part, data, ok := patched(recipe, offset, old); !ok || !bytes.Equal(part, want) || !bytes.Equal(data, piece) || !part.Proves(root) {
			t.Fatalf("%d bytes at %d were not patched rightly: %t", len(old), offset, ok)
		}
		other := slices.Clone(old)
		other[random.IntN(len(other))]++
		for try := range 10 {
			bad, base := slices.Clone(recipe), old
			switch try {
			case 0:
				base = other
			case 1:
				bad = bad[:random.IntN(len(bad))]
			case 2, 3, 4:
				bad[33+random.IntN(3)] += byte(1 + random.IntN(9))
			default:
				bad[len(bad)-1-random.IntN(min(len(bad)-40, 100<<(try-4)))]++
			}
			if part, data, ok := patched(bad, offset, base); ok && (!bytes.Equal(part, digest.PartOf(1<<40, offset, data)) || part.Proves(root) && !bytes.Equal(data, piece)) {
				t.Fatalf("a spoilt recipe (%d) for %d bytes at %d gave a part that is not the disk's", try, len(old), offset)
			}
		}
	}
	if made < 100 {
		t.Errorf("only %d changes had such a recipe", made)
	}
}
