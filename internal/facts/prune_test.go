package facts

import (
	"math/rand/v2"
	"testing"
)

func TestArrangeFollowsEveryCycle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for length := range 70 {
		facts, ranks := make([]Fact, length), make([]rank, length)
		for n, nth := range random.Perm(length) {
			facts[n].Off, ranks[n].nth = int64(n), int32(nth)
		}
		arrange(facts, ranks)
		for n, r := range ranks {
			if facts[n].Off != int64(r.nth) {
				t.Fatalf("of %d facts, place %d has number %d and not %d", length, n, facts[n].Off, r.nth)
			}
		}
	}
}
