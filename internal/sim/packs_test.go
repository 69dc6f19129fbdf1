package sim

import (
	"math/rand/v2"
	"testing"

	"mete/internal/testsize"
)

// withPacks is a drawn night whose pieces are mostly packs of several files.
func withPacks(seed uint64) Config {
	c := Draw(seed, 0)
	if c.PieceChunks = max(c.PieceChunks, 5); !c.Packed {
		dice{rand.New(stream(seed, "packs"))}.shatter(&c)
	}
	return c
}

func TestNightsWithPacks(t *testing.T) {
	t.Parallel()
	sweepLeaving(t, testsize.Pick[uint64](24, 2000), withPacks)
}
