package replica

import (
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/depot"
	"mete/internal/facts"
)

func TestAQuorumAndAnOwnReadEachLeaveAFact(t *testing.T) {
	t.Parallel()
	j, out := newJob(t, nil), filepath.Join(t.TempDir(), "out")
	work(t, out, j, func(d *depot.Depot) {
		write(t, d, j, 0, 1)
		readOwn(t, d, j, 1, 2)
	})
	all := factsAt(t, out)
	for piece, c := range []struct {
		name string
		kind facts.Kind
	}{{"a quorum", facts.Voted}, {"an own read", facts.Read}} {
		if !slices.ContainsFunc(all, func(f facts.Fact) bool { return f.Off == j.Layout.Piece(piece).Offset && f.Why.Kind == c.kind }) {
			t.Errorf("%s has left no fact", c.name)
		}
	}
}
