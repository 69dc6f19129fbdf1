package plan

import (
	"testing"

	"mete/internal/source"
)

func TestASharedListingIsBilledToItsListers(t *testing.T) {
	for listers, want := range map[int]int64{0: 800 * 2000, 13: 13*3000 + 800*37} {
		q := Question{Peers: 800, Listers: listers, TakersRequests: 37, Pages: make([]source.Page, 1000)}
		if got := q.bill(q.listing(800), 800).Lists; got != want {
			t.Errorf("with %d listers, a sync takes %d LISTs, not %d", listers, got, want)
		}
	}
}
