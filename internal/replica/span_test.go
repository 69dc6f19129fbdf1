package replica

import (
	"runtime"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
)

// A piece that has changed is looked for in every version that the node keeps. The test is not parallel, since it weighs the heap.
func TestASpanHoldsOneVersionHoweverManyItSearches(t *testing.T) {
	const size, versions = 1 << 20, 8
	j := newJob(t, func(s *job.Spec) {
		s.ChunkSize, s.PieceChunks, s.Files = 1<<14, 4, dataset.ListOf([]dataset.File{{Name: "a", Size: size, Version: "1"}})
	})
	var kept []*Replica
	for range versions {
		out := save(t, j, j.Layout.Pieces(), true)
		kept = append(kept, open(t, out))
		rot(t, open(t, out).path(0), 0)
	}
	out := t.TempDir() + "/out"
	h := newImporter(j, asMember(depot.Policy{}), out, placesOf(out, nil, kept, false), false)
	defer h.close()
	check(t, h.learn())
	b, err := h.newFileImport(0)
	check(t, err)
	defer b.close()
	if check(t, b.findCandidates(t.Context(), disk.OS)); len(b.candidates) != versions {
		t.Fatalf("%d of %d versions are candidates", len(b.candidates), versions)
	}
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	s, before := b.newSpan(b.first, b.end), live()
	_, err = b.assemble(s, j.Layout.Extent(0, 0))
	if check(t, err); live()-before > 3*size {
		t.Errorf("a span of %d bytes holds %d", size, live()-before)
	}
	runtime.KeepAlive(s)
}
