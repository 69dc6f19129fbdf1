package replica

import (
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

// A job that signs may not be sure of what was read only once, so the base's sure offer lacks even this peer's own reads.
func TestAFirstLiarKeepsOwnReadsThatWereMadeOnceInAPartialPiece(t *testing.T) {
	t.Parallel()
	two, c := newJob(t, func(s *job.Spec) { byHashes(s); s.Peers = 2 }), &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	work(t, c.out, two, func(d *depot.Depot) { c.read(d, two, 0) })
	more := newJob(t, func(s *job.Spec) { byHashes(s); s.PieceChunks = 20 })
	_, err := Import(t.Context(), c.out, more, depot.Policy{ReadTwice: true}, nil)
	check(t, err)
	work(t, c.out, more, func(d *depot.Depot) {
		r := &depot.Reading{Piece: 0}
		if check(t, d.Prepare(r)); len(d.Salvaged(0)) != 10 || !r.Unproved() {
			t.Errorf("%d chunks of 10 are kept; as unproved: %t", len(d.Salvaged(0)), r.Unproved())
		}
	})
}
