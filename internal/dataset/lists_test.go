package dataset

import "testing"

func TestTheListsOfManyDatasetsArePackedBeforeAnyHasAJob(t *testing.T) {
	for more, packed := range map[int]bool{1: false, 29: true} {
		done := ExpectLists(more)
		if needsPacking(12_000) != packed {
			t.Errorf("beside %d datasets, a list should be packed: %t", more, packed)
		}
		done()
	}
}
