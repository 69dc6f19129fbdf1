package ledger

import (
	"slices"
	"testing"

	"mete/internal/dataset"
)

func TestThePagesOfAListProveThemselvesAndAddUpToIt(t *testing.T) {
	for _, pieces := range []int{0, 1, RootsPerPage, RootsPerPage + 1, 5*RootsPerPage - 1} {
		roots := make([]dataset.Hash, pieces)
		for i := range roots {
			roots[i] = dataset.Hash{byte(i), byte(i >> 8)}
		}
		list := NewRootList(roots)
		var paged []dataset.Hash
		for page := range list.Pages() {
			spoilt := list.Page(page)
			spoilt.Roots[0][2]++
			if list.Verify(list.Contents(), spoilt) {
				t.Errorf("%d pieces: page %d passes with an altered root", pieces, page)
			}
			clear(spoilt.Proof) // neither change may reach the list
			m := list.Page(page)
			if !list.Verify(list.Contents(), m) {
				t.Errorf("%d pieces: page %d does not pass", pieces, page)
			}
			paged = append(paged, m.Roots...)
		}
		if !slices.Equal(paged, roots) {
			t.Errorf("%d pieces: the pages hold other roots, %d of them", pieces, len(paged))
		}
	}
}
