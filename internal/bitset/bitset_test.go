package bitset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAgreesWithAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{1, 63, 64, 65, 128, 300} {
		s, twin := New(n), map[int]bool{}
		for range 2000 {
			from := r.IntN(n)
			to := from + r.IntN(n-from+1)
			count := 0
			for i := from; i < to; i++ {
				if twin[i] {
					count++
				}
			}
			if got := s.Count(from, to); got != count {
				t.Fatalf("Count(%d, %d) = %d, want %d", from, to, got, count)
			}
			add := r.IntN(2) == 0
			switch {
			case r.IntN(2) == 0:
				s.Put(from, add)
				to = from + 1
			case add:
				s.AddRange(from, to)
			default:
				s.RemoveRange(from, to)
			}
			for i := from; i < to; i++ {
				if twin[i] = add; !add {
					delete(twin, i)
				}
			}
			if got, want := slices.Collect(s.All()), slices.Sorted(maps.Keys(twin)); !slices.Equal(got, want) || s.Has(from) != twin[from] {
				t.Fatalf("members are %v, want %v", got, want)
			}
		}
	}
}
