package sim

import (
	"runtime"
	"testing"

	"mete/internal/job"
)

// byParts is a night that was drawn with a seal, and has an upload's parts instead.
// Most parts end within a chunk.
func byParts(seed uint64) Config {
	for draw := seed << 8; ; draw++ {
		if c := Draw(draw, 0); c.Rule == job.Seal {
			c.PartSize = max(c.PieceChunks, 1)*c.ChunkSize + int(seed%5)
			c.WrongHash = c.WrongHash && len(c.Liars) == 0 // a liar may use up the one report that a peer heeds
			return c
		}
	}
}

func TestDrawnNightsWithPartsForASeal(t *testing.T) {
	t.Parallel()
	count := uint64(200)
	if testing.Short() || raceDetector {
		count = 10
	}
	Sweep(t.Context(), 1, count, byParts, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}
