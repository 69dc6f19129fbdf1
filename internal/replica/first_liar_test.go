package replica

import (
	"path/filepath"
	"slices"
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
	_, err := takeUp(t.Context(), c.out, more, depot.Policy{ReadTwice: true}, nil)
	check(t, err)
	work(t, c.out, more, func(d *depot.Depot) {
		r := &depot.Reading{Piece: 0}
		if check(t, d.Prepare(r)); len(d.Salvaged(0)) != 10 || !r.Unproved() {
			t.Errorf("%d chunks of 10 are kept; as unproved: %t", len(d.Salvaged(0)), r.Unproved())
		}
	})
}

func TestOwnReadsBesideUnprovedChunksOutlastAMoveToTheDirectRule(t *testing.T) {
	t.Parallel()
	c := &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	two := newJob(t, func(s *job.Spec) { byHashes(s); s.Peers, s.PieceChunks = 2, 5 })
	work(t, c.out, two, func(d *depot.Depot) { c.read(d, two, 0); write(t, d, two, 1, 2) })
	more := newJob(t, func(s *job.Spec) { byHashes(s); s.PieceChunks = 20 })
	inherit(t, c.out, more)
	work(t, c.out, more, func(d *depot.Depot) {
		p, data := truth(more, 0)
		r := &depot.Reading{Piece: 0}
		if check(t, d.Prepare(r)); !r.Unproved() {
			t.Fatal("the other peer's chunks are not kept as unproved")
		}
		d.BeginIn(r, data)
		r.Arrived(len(data))
		d.NoteOwnRead(r, data, p.Root)
		d.EndUnproved(r)
		p.Settled = false
		check(t, d.WritePiece(p, data))
	})
	direct := newJob(t, func(s *job.Spec) { byHashes(s); byDirectRule(s); s.PieceChunks = 20 })
	inherit(t, c.out, direct)
	work(t, c.out, direct, func(d *depot.Depot) {
		if served := c.read(d, direct, 0); !slices.Equal(served, []int64{5, 6, 7, 8, 9}) {
			t.Errorf("it reads chunks %v, where only 5 to 9 came from another peer", served)
		}
	})
}
