package backend

import "testing"

func TestTheMemoryKeepsNoOlderListingAlive(t *testing.T) {
	t.Parallel()
	var m Memory
	older, newer := []Page{{Name: "a/"}}, []Page{{Name: "a/"}}
	if m.Swap(older) || !m.Swap(newer) || &m.Last()[0] != &newer[0] {
		t.Error("equal pages were not recognised, or the older ones were kept")
	}
}
