package replica

import (
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestReadHashesAreTheSameInAFileAsInMemory(t *testing.T) {
	t.Parallel()
	layout := newJob(t, func(s *job.Spec) {
		s.Packed, s.PackChunks = true, 10
		for n := range 30 {
			s.Files = append(s.Files, dataset.File{Name: fmt.Sprintf("f%02d", n), Size: 5, Version: "1"})
		}
	}).Layout
	extents := func(piece int) int { return layout.ExtentsBefore(piece+1) - layout.ExtentsBefore(piece) }
	all := depot.ReadHashes{}
	for piece := 0; piece < layout.Pieces()-1; piece += 2 {
		all.Put(piece, extents(piece)-1, depot.HashRead([]byte{byte(piece)}))
	}
	h := newReadHashes(layout, all, true)
	if h.few != nil || !layout.HasPacks() {
		t.Fatal("they are in memory, or there is no pack")
	}
	for piece := range layout.Pieces() {
		for nth := range extents(piece) {
			if h.of(piece, nth) != all.Of(piece, nth) || h.anyIn(piece) != (all[piece] != nil) {
				t.Errorf("extent %d of piece %d differs", nth, piece)
			}
		}
	}
}
