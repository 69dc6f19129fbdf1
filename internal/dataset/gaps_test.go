package dataset_test

import (
	"testing"

	"mete/internal/dataset"
)

func TestGapsMapEverySubsetBothWays(t *testing.T) {
	t.Parallel()
	const places = 8
	for subset := range 1 << places {
		var gaps dataset.Gaps
		inPart := map[int]int{}
		for place := range places {
			if subset>>place&1 == 1 {
				inPart[place] = len(inPart)
			} else {
				gaps = gaps.Add(len(inPart), 1)
			}
		}
		for place := range places {
			want, kept := inPart[place]
			if got, ok := gaps.InPart(place); ok != kept || kept && (got != want || gaps.InWhole(want) != place) || gaps.Total() != places-len(inPart) {
				t.Fatalf("subset %08b, gaps %v: place %d is at %d, %t", subset, gaps, place, got, ok)
			}
		}
	}
}
