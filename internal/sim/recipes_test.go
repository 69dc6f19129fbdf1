package sim

import (
	"fmt"
	"testing"

	"mete/internal/job"
)

// Pieces that come as recipes set a pace that no link can keep up once the rest comes raw, and
// the other way round. Neither is a stall. With a checksum, pieces are fetched roughly in order.
func TestRecipesThatRunOutAreNoStall(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Checksum} {
		for _, cheapFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(rule, cheapFirst), func(t *testing.T) {
				t.Parallel()
				const pieces, chunks = 1024, 64
				c := Quiet(1, rule, 12, pieces*chunks)
				c.PieceChunks, c.Files[0].Checksum = chunks, true
				c.LinkRate, c.VaultRate = 10_000, 400
				raw := run(t, c)
				c.Recipes = func(piece int) int {
					if cheapFirst && piece < pieces*3/4 || !cheapFirst && piece >= pieces/4 {
						return 30
					}
					return 0
				}
				reads, visits := func(o Outcome) int64 { return o.Reads }, func(o Outcome) int64 { return int64(o.Visits) }
				r := run(t, c)
				t.Log("\n" + Summary([]*Result{raw, r}))
				within(t, "visits", r.sum(visits, 1), 0)
				within(t, "reads", r.sum(reads, 1), 1.05*raw.sum(reads, 1))
			})
		}
	}
}
