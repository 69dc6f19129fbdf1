package sim

import (
	"fmt"
	"testing"

	"mete/internal/job"
	"mete/internal/knownbug"
)

func TestASealOfOversizedPiecesCostsAFewShares(t *testing.T) {
	c := Quiet(1, job.Seal, 20, 2000)
	c.PieceChunks, c.Brief = 1600, true
	var broken error
	if r := run(t, c); r.WorstShares() > 5 {
		broken = fmt.Errorf("with no fault the worst peer read %.1f shares", r.WorstShares())
	}
	knownbug.Expect(t, "oversized-seal-pieces", broken)
}
